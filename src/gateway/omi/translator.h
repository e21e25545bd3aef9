#pragma once

#include "gateway/omi/peer.h"

namespace larch::omi {

// Plays the server on one OMI connection.
std::unique_ptr<Translator> make_translator(Peer& peer);

}  // namespace larch::omi
