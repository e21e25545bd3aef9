#pragma once

#include <optional>

#include "state/tables.h"
#include "wire/session_messages.h"

namespace larch::state {

// See Machine::preview.
std::optional<Result> preview(Tables& tables, const wire::Request& request);

}  // namespace larch::state
