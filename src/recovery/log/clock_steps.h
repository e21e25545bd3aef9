#pragma once

#include <optional>
#include <string>

#include "recovery/log/log_archive.h"

// What the dates in an archived log leave open. `folder` is that log's.
namespace larch::recovery {

// The latest that this entry, or any before it, may have been made, unless the clocks were set back. None if
// the archive lacks it.
std::optional<state::WallTime> latest_date(const storage::Path& folder, Index entry);

// A log shows where the servers' clocks were stepped, but not on which side of a step they were right. So a
// time is read in each way that may be right, and it is in doubt unless they all name the same place:
// - by the stamps, both where they first show it and where a search from the entry `start` stops;
// - back from the end, as if every later step was a correction;
// - on from the beginning, as if every earlier step was an error, if a later outage could hide their undoing.
// Gives the cause and both entries. It reads the whole log if there is a step in it.
std::optional<std::string> doubt_about(const storage::Path& folder, state::WallTime time, Index start);

}  // namespace larch::recovery
