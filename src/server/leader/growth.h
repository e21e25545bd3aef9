#pragma once

#include <algorithm>

#include "state/entry.h"

namespace larch::server {

// Such commands are refused while the disks are nearly full.
inline bool may_grow(const Command& command) {
  const auto writes = [](const Update& update) {
    return !std::holds_alternative<Kill>(update) && !std::holds_alternative<Zkill>(update);
  };
  if (const auto* update = std::get_if<Update>(&command)) return writes(*update);
  if (const auto* atomic = std::get_if<Atomic>(&command)) return std::ranges::any_of(atomic->updates, writes);
  return std::holds_alternative<Merge>(command);
}

inline state::NoRoom refuse_growth(wire::Request&& request) {
  std::visit([](auto& command) { command = {}; }, request.command);
  return {std::move(request)};
}

}  // namespace larch::server
