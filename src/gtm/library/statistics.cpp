#include "gtm/library/statistics.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <stdexcept>

#include "gtm/library/signals.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

// The parts of a .gld file, as far as they are needed. Its offsets count from the end of its label and size.
constexpr std::string_view kLabel = "GTCGBDUNX1";
constexpr size_t kOrigin = 16;

template <size_t Room>
struct Text {
  uint16_t size;
  std::array<char, Room> letters;

  std::string_view view() const { return std::string_view(letters.data(), Room).substr(0, size); }
};

struct Header {
  uint64_t local_locks;
  uint32_t largest_record, map_count, region_count, segment_count, name_count, key_bytes;
  uint64_t maps, regions, segments;
};

// The keys from the last map's up to this one's are in that region.
struct Map {
  uint64_t key;
  uint64_t region;
  uint32_t name_size, key_size;
};

struct Region {
  Text<32> name;
  uint16_t largest_key;
  uint32_t largest_record;
  uint64_t segment;

  bool is_twin() const { return name.letters[0] >= 'a'; }
};

struct Segment {
  Text<32> name;
  Text<256> file;
};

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

// The engine reads a directory's label, and then all of it at once. GDE reads in another way.
ssize_t read_at(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = next_pread(descriptor, buffer, size, offset);
  if (offset != 0 || count <= static_cast<ssize_t>(kOrigin)) return count;
  const std::span bytes(static_cast<char*>(buffer), count);
  if (!std::string_view(bytes.data(), bytes.size()).starts_with(kLabel)) return count;
  const SignalsPostponed postponed;
  try {
    Directory(bytes.subspan(kOrigin)).keep_statistics_off_remote_regions();
  } catch (const std::out_of_range&) {
    // A damaged directory is the engine's to judge.
  }
  return count;
}

}  // namespace

void guard_statistics(const Engine& engine) { next_pread = engine.redirect("pread64", read_at); }

}  // namespace larch::gtm
