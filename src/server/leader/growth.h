#pragma once

#include <algorithm>

#include "state/entry.h"

namespace larch::server {

// Such commands are refused while the disks are nearly full.
inline bool may_grow(const Command& command) {
  const auto writes = [](const Update& update) {
    return !std::holds_alternative<Kill>(update) && !std::holds_alternative<Zkill>(update);
  };
  return std::holds_alternative<Merge>(command) || std::ranges::any_of(updates_of(command), writes);
}

inline state::NoRoom refuse_growth(wire::Request&& request) {
  std::visit([](auto& command) { command = {}; }, request.command);
  return {std::move(request)};
}

}  // namespace larch::server
