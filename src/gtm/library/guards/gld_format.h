#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

// The parts of a .gld file, as far as they are needed. Its offsets count from the end of its label and size.
namespace larch::gtm::gld {

inline constexpr std::string_view kLabel = "GTCGBDUNX1";
inline constexpr size_t kOrigin = 16;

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

using FileName = Text<256>;

struct Segment {
  Text<32> name;
  FileName file;
};

// Of what a read returned, or empty if that is no directory. The engine reads a directory's label, and then
// all of it at once. GDE reads in another way.
inline std::span<char> body_of(void* buffer, ssize_t count, off_t offset) {
  if (offset != 0 || count <= static_cast<ssize_t>(kOrigin)) return {};
  const std::span bytes(static_cast<char*>(buffer), count);
  if (!std::string_view(bytes.data(), bytes.size()).starts_with(kLabel)) return {};
  return bytes.subspan(kOrigin);
}

}  // namespace larch::gtm::gld
