#pragma once

#include <stdexcept>

#include "gtm/setup/settings.h"

namespace larch::gtm {

// Unlike an agent that is away, this won't pass.
struct UntrustedListener : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Asks the agent on the settings' port for its socket and its databases, and adds those to them. Throws
// std::runtime_error, with the cause and the way out, if nobody answers who can be believed.
void find_agent_by_port(Settings& settings);

}  // namespace larch::gtm
