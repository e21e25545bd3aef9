#pragma once

#include "wire/message.h"

namespace larch::wire {

// Unpacks what is packed within a message, on the thread that has decoded it, to spare the leader's core
// thread. It changes nothing that is sent, and leaves whatever is malformed for the receiver to find.
void unpack_ahead(Message& message);

// If the first is a valid Claim: all on which the answer to each of its questions may rest.
std::optional<std::vector<Span>> reaches_of_claim(const Reads& reads);

// Once. Throws codec::Malformed.
Message take_message(Relayed& relayed);

}  // namespace larch::wire
