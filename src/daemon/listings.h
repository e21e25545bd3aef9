#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "state/machine.h"
#include "storage/rocks/rocks_store.h"

namespace larch::server {

// For the admin verbs that show replicated state. Call it on the applying thread. It returns the work that
// writes the reply's body, which is slow and may run on any thread. Only a digest heeds `stop`. Throws Error.
std::function<std::string()> prepare_listing(state::Machine& machine, storage::RocksStore& store,
                                             const wire::AdminCall& call, const std::stop_token& stop);

}  // namespace larch::server
