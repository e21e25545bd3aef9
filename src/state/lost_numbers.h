#pragma once

#include <chrono>

#include "state/store.h"

// A history that a restore or a forced election has lost may have given out any number of fences and session
// ids, and only time bounds that.
namespace larch::state {

struct Entry;
struct Tables;

// Beyond those that any cluster gave out before that time.
Fence fence_beyond(std::chrono::sys_seconds time);

// Fences go on from `least`, or if that is no rise, from far beyond the last. Session ids leap with them.
void skip_lost_numbers(Tables& tables, Fence least);
// A restore goes by the date of its certificates, which another may have used. So the numbers leap again, to
// the date of the first entry that has one.
void skip_numbers_of_earlier_restores(Tables& tables, const Entry& entry);

}  // namespace larch::state
