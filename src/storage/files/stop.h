#pragma once

#include <string_view>
#include <system_error>

#include "storage/files/file.h"

// A disk that has failed once is not asked again: a second sync can succeed although the data is gone.
namespace larch::storage {

inline constexpr int kDiskFailureExitCode = 74;  // EX_IOERR

[[noreturn]] void stop_on_disk_error(std::string_view why);

// Also leaves a mark in `folder`, so that the next start sets that part aside and has it from the others.
[[noreturn]] void stop_on_damage(const Path& folder, std::string_view why);
// For a program that is no server: what that message tells the operator to do. Call it before opening a
// store.
void set_damage_advice(std::string advice);
// For such a program: a scratch folder that both stops delete.
void delete_at_a_stop(Path folder);
// Throws Damaged if `folder` has that mark.
void check_not_marked_damaged(const Path& folder);

// Runs `work` on the files in `folder`, and turns its failures into the stops above.
template <class Work>
auto or_stop(const Path& folder, const Work& work) {
  try {
    return work();
  } catch (const Damaged& damage) {
    stop_on_damage(folder, damage.what());
  } catch (const std::system_error& error) {
    stop_on_disk_error(error.what());
  }
}

}  // namespace larch::storage
