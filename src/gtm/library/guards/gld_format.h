#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

// The parts of a .gld file, as far as they are needed. Its offsets count from the end of its label and size.
namespace larch::gtm::gld {

inline constexpr std::string_view kLabel = "GTCGBDUNX1";
inline constexpr size_t kOrigin = 16;

// A file's name as the engine reads it: with each $variable that is set replaced, and with an extension.
inline std::string translated(std::string_view name, std::string_view usual_extension) {
  const auto is_in_name = [](unsigned char each) { return std::isalnum(each) != 0 || each == '_'; };
  std::string file;
  while (!name.empty()) {
    const std::string word(name.begin(), std::find_if_not(name.begin() + 1, name.end(), is_in_name));
    const char* value = word[0] == '$' ? std::getenv(&word[1]) : nullptr;  // NOLINT(concurrency-mt-unsafe)
    file += value != nullptr ? value : word;
    name.remove_prefix(word.size());
  }
  if (file.find('.', file.rfind('/') + 1) == std::string::npos) file += usual_extension;
  return file;
}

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

// Of such a body. Its calls throw std::out_of_range.
struct Directory {
  template <class T>
  std::span<T> at(uint64_t offset, size_t count = 1) const {
    if (offset % alignof(T) != 0 || offset > bytes.size() || count > (bytes.size() - offset) / sizeof(T))
      throw std::out_of_range("beyond the directory");
    return {reinterpret_cast<T*>(bytes.data() + offset), count};
  }
  const Header& header() const { return at<Header>(0).front(); }
  const Region& region(uint64_t offset) const { return at<Region>(offset).front(); }
  uint64_t offset_of_region(uint32_t index) const {
    return header().regions +
           index * ((header().segments - header().regions) / std::max(header().region_count, 1U));
  }

  // It may begin with a variable.
  std::string file_of(const Region& region) const {
    return translated(at<Segment>(region.segment).front().file.view(), ".dat");
  }

  std::span<char> bytes;
};

inline bool is_remote(std::string_view file) { return file.find(':') < file.find('/'); }  // As NODE:PATH.

}  // namespace larch::gtm::gld
