#pragma once

#include "wire/commands.h"

// A turn lasts from an exclusive lock to its unlock. Agent and leader each follow them, for speed alone.
namespace larch::wire {

inline constexpr size_t kMaxNestedTurns = 8;  // Of one session. Its older ones are forgotten.

// The first name of an exclusive lock call, or null. These accept unchecked commands.
const Key* name_of_turn(const Command& command);
bool ends_turn(const Command& command, const std::string& name);

}  // namespace larch::wire
