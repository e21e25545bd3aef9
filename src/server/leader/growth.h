#pragma once

#include <algorithm>

#include "state/entry.h"

namespace larch::server {

// Such commands are refused while the disks are nearly full.
inline bool may_grow(const Command& command) {
  if (const auto* part = std::get_if<CommitPart>(&command))
    return !std::ranges::all_of(part->updates, removes);
  return std::holds_alternative<Merge>(command) || !std::ranges::all_of(updates_of(command), removes);
}

inline state::NoRoom refuse_growth(wire::Request&& request) {
  std::visit([](auto& command) { command = {}; }, request.command);
  return {std::move(request)};
}

}  // namespace larch::server
