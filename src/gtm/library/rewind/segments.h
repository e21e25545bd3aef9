#pragma once

#include <string_view>

#include "gtm/library/engine/engine.h"

// Memory that the engine shares with other processes. A store to it is output that no import shows.
namespace larch::gtm::rewind {

// Auto-relink's segments are read-only while there is a checkpoint, so that the first store faults.
void watch_segments(const Engine& engine);
// Until the checkpoint is dropped or gone back to, a look for a routine's new version faults too.
void hide_routine_versions();
bool is_in_guarded_segment(const void* address);
// Even a load from one of its segments is input, and they are too large to protect for each checkpoint.
bool has_shared_memory();  // Or has ever had.
bool has_database_file();
void note_opening(std::string_view path);

}  // namespace larch::gtm::rewind
