#pragma once

#include "gateway/omi/peer.h"

namespace larch::omi {

// Plays the server on one OMI connection. docs/omi.md says what it promises.
std::unique_ptr<Translator> make_translator(Peer& peer);

}  // namespace larch::omi
