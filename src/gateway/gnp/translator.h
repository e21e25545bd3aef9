#pragma once

#include "gateway/common/translator.h"

namespace larch::gnp {

// Answers one connection from a GT.M or YottaDB process, as one session. docs/gtm-port.md says what it
// promises.
std::unique_ptr<gateway::Translator> make_translator(gateway::Peer& peer);

}  // namespace larch::gnp
