#pragma once

#include "bulk/series.h"

namespace larch::bulk {

// Turns nodes in any order into series. Those that come in order make only one, and take next to no memory.
class Sorter {
 public:
  Sorter(const SeriesWriter::Shape& shape, uint64_t memory_bytes);

  void add(std::string_view key, std::string_view value);
  // The oldest first. Within each, a node that came twice has its later value.
  std::vector<Series> finish();

 private:
  struct Entry {
    uint32_t start;
    uint32_t key_size;
    uint32_t value_size;
  };

  std::string_view key_of(const Entry& entry) const { return {bytes_.data() + entry.start, entry.key_size}; }
  void flush();

  const uint64_t most_bytes_;
  SeriesWriter writer_;
  std::vector<Series> ended_;
  std::string bytes_;
  std::vector<Entry> entries_;
  bool is_sorted_ = true;
};

}  // namespace larch::bulk
