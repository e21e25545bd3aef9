#pragma once

#include <optional>

#include "consensus/messages.h"
#include "wire/message.h"

// A server may send only what its role in the membership needs. So a tiebreaker's key, which may be kept at a
// clinic, can neither read nor change the data, the rights or the members. No role means no member.
namespace larch::server {

// Whether its word counts on revocations, rights, agents and what operators did.
bool has_a_say(std::optional<consensus::Role> role);

bool may_send(std::optional<consensus::Role> role, const wire::Message& message);
bool may_send(consensus::Role role, const consensus::Message& message);

}  // namespace larch::server
