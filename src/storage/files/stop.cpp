#include "storage/files/stop.h"

#include <cstdlib>
#include <mutex>

#include "base/file.h"
#include "base/log.h"

namespace larch::storage {
namespace {

constexpr const char* kMark = "DAMAGED";
constexpr int kTriesToDelete = 10;

std::string& damage_advice() {
  static std::string advice = "Start this server again to rebuild it.";
  return advice;
}

Path& scratch_folder() {
  static Path folder;
  return folder;
}

[[noreturn]] void stop() {
  static std::mutex first;
  first.lock();  // A second thread that fails must not end the process meanwhile.
  // Other threads may still add a file.
  for (int tries = 0; tries < kTriesToDelete && !scratch_folder().empty(); ++tries) {
    std::error_code failed;
    std::filesystem::remove_all(scratch_folder(), failed);
    if (!failed) break;
  }
  std::_Exit(kDiskFailureExitCode);
}

}  // namespace

void stop_on_disk_error(std::string_view why) {
  log::error("stopping after a disk error: {}", why);
  stop();
}

void stop_on_damage(const Path& folder, std::string_view why) {
  log::error("stopping because stored data is damaged: {}. {}", why, damage_advice());
  try {
    replace_file(folder / kMark, why);
  } catch (const std::system_error& error) {
    stop_on_disk_error(error.what());
  }
  stop();
}

void delete_at_a_stop(Path folder) { scratch_folder() = std::move(folder); }

void set_damage_advice(std::string advice) { damage_advice() = std::move(advice); }

void check_not_marked_damaged(const Path& folder) {
  if (std::filesystem::exists(folder / kMark)) throw Damaged(read_file(folder / kMark));
}

}  // namespace larch::storage
