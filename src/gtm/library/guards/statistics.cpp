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

using gld::Header;
using gld::Map;
using gld::Region;
using gld::Segment;

class Directory {
 public:
  explicit Directory(std::span<char> bytes) : bytes_(bytes) {}

  void keep_statistics_off_remote_regions() const {
    const Header& header = at<Header>(0).front();
    const std::span maps = at<Map>(header.maps, header.map_count);
    const auto is_twin = [&](const Map& map) { return region(map.region).is_twin(); };
    const auto local =
        std::ranges::find_if(maps, [&](const Map& map) { return is_twin(map) && !is_remote(map.region); });
    for (Map& map : maps) {
      if (!is_twin(map) || !is_remote(map.region)) continue;
      map.region = local != maps.end() ? local->region : owner_of(header, map.region);
      // With no file to take the parts, they go to a name that no global has, and so ^%YGS is in one piece.
      const std::span name = at<char>(map.key, map.name_size);
      if (local == maps.end() && std::string_view(name.data(), name.size()) == "%YGS") name.back() = '~';
    }
  }

 private:
  template <class T>
  std::span<T> at(uint64_t offset, size_t count = 1) const {
    if (offset % alignof(T) != 0 || offset > bytes_.size() || count > (bytes_.size() - offset) / sizeof(T))
      throw std::out_of_range("beyond the directory");
    return {reinterpret_cast<T*>(bytes_.data() + offset), count};
  }
  const Region& region(uint64_t offset) const { return at<Region>(offset).front(); }

  // Its file is NODE:PATH, or a variable that holds that.
  bool is_remote(uint64_t twin) const {
    const Region& owner = region(owner_of(at<Header>(0).front(), twin));
    std::string file(at<Segment>(owner.segment).front().file.view());
    if (file.starts_with('$')) {
      const std::string variable = file.substr(1, file.find_first_of("/:.") - 1);
      const char* value = std::getenv(variable.c_str());  // NOLINT(concurrency-mt-unsafe)
      if (value != nullptr) file.replace(0, 1 + variable.size(), value);
    }
    return file.find(':') < file.find('/');
  }

  // A twin has its region's name, in small letters.
  uint64_t owner_of(const Header& header, uint64_t twin) const {
    const std::string name = upper_case(region(twin).name.view());
    const uint64_t step = (header.segments - header.regions) / std::max(header.region_count, 1U);
    for (uint32_t index = 0; index < header.region_count; ++index) {
      if (const uint64_t offset = header.regions + index * step; region(offset).name.view() == name)
        return offset;
    }
    throw std::out_of_range("no such region");
  }

  std::span<char> bytes_;
};

decltype(&::pread) next_pread = nullptr;

ssize_t read_at(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = next_pread(descriptor, buffer, size, offset);
  const std::span bytes = gld::body_of(buffer, count, offset);
  if (bytes.empty()) return count;
  const SignalsPostponed postponed;
  try {
    Directory(bytes).keep_statistics_off_remote_regions();
  } catch (const std::out_of_range&) {
    // A damaged directory is the engine's to judge.
  }
  return count;
}

}  // namespace

void guard_statistics(const Engine& engine) { next_pread = engine.redirect("pread64", read_at); }

}  // namespace larch::gtm
