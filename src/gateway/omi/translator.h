#pragma once

#include "gateway/common/translator.h"

namespace larch::omi {

// Plays the server on one OMI connection. docs/omi.md says what it promises.
std::unique_ptr<gateway::Translator> make_translator(gateway::Peer& peer);

}  // namespace larch::omi
