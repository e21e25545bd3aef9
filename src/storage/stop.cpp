#include "storage/stop.h"

#include <cstdlib>

#include "base/file.h"
#include "base/log.h"

namespace larch::storage {
namespace {

constexpr const char* kMark = "DAMAGED";

std::string& damage_advice() {
  static std::string advice = "Start this server again to rebuild it.";
  return advice;
}

}  // namespace

void stop_on_disk_error(std::string_view why) {
  log::error("stopping after a disk error: {}", why);
  std::_Exit(kDiskFailureExitCode);
}

void stop_on_damage(const Path& folder, std::string_view why) {
  log::error("stopping because stored data is damaged: {}. {}", why, damage_advice());
  try {
    replace_file(folder / kMark, why);
  } catch (const std::system_error& error) {
    stop_on_disk_error(error.what());
  }
  std::_Exit(kDiskFailureExitCode);
}

void set_damage_advice(std::string advice) { damage_advice() = std::move(advice); }

void check_not_marked_damaged(const Path& folder) {
  if (std::filesystem::exists(folder / kMark)) throw Damaged(read_file(folder / kMark));
}

}  // namespace larch::storage
