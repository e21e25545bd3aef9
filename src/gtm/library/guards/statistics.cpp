#include "gtm/library/guards/statistics.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/gld_format.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

using gld::Directory;
using gld::Map;

// A twin has its region's name, in small letters.
uint64_t owner_of(const Directory& directory, uint64_t twin) {
  const std::string name = upper_case(directory.region(twin).name.view());
  for (uint32_t index = 0; index < directory.header().region_count; ++index) {
    if (const uint64_t offset = directory.offset_of_region(index);
        directory.region(offset).name.view() == name)
      return offset;
  }
  throw std::out_of_range("no such region");
}

void keep_statistics_off_remote_regions(const Directory& directory) {
  const std::span maps = directory.at<Map>(directory.header().maps, directory.header().map_count);
  const auto is_twin = [&](const Map& map) { return directory.region(map.region).is_twin(); };
  const auto is_remote = [&](const Map& map) {
    return gld::is_remote(directory.file_of(directory.region(owner_of(directory, map.region))));
  };
  const auto local =
      std::ranges::find_if(maps, [&](const Map& map) { return is_twin(map) && !is_remote(map); });
  for (Map& map : maps) {
    if (!is_twin(map) || !is_remote(map)) continue;
    map.region = local != maps.end() ? local->region : owner_of(directory, map.region);
    // With no file to take the parts, they go to a name that no global has, and so ^%YGS is in one piece.
    const std::span name = directory.at<char>(map.key, map.name_size);
    if (local == maps.end() && std::string_view(name.data(), name.size()) == "%YGS") name.back() = '~';
  }
}

decltype(&::pread) next_pread = nullptr;

ssize_t read_at(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = next_pread(descriptor, buffer, size, offset);
  const std::span bytes = gld::body_of(buffer, count, offset);
  if (bytes.empty()) return count;
  const SignalsPostponed postponed;
  try {
    keep_statistics_off_remote_regions({bytes});
  } catch (const std::out_of_range&) {
    // A damaged directory is the engine's to judge.
  }
  return count;
}

}  // namespace

void guard_statistics(const Engine& engine) { next_pread = engine.redirect("pread64", read_at); }

}  // namespace larch::gtm
