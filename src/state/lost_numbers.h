#pragma once

#include <chrono>

#include "state/store.h"

// A history that a restore, a forced election or a promotion has lost may have given out any number of fences
// and session ids, and only time bounds that. So each epoch's numbers begin at the voters' middle clock.
namespace larch::state {

struct Entry;
struct Tables;

// Beyond those that any cluster gave out before that time.
Fence fence_beyond(std::chrono::sys_seconds time);

// At the entry that begins an epoch. Before format 8, the numbers went by the operator's clock, `forced_at`.
void skip_lost_numbers(Tables& tables, std::chrono::sys_seconds forced_at);
// Before each entry. The numbers leap at an epoch's first that has a date.
void date_numbers(Tables& tables, const Entry& entry);

}  // namespace larch::state
