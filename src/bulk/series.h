#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "storage/rocks/loose_tables.h"

namespace larch::bulk {

struct Table {
  std::string name;
  uint64_t bytes = 0;
  std::string checksum;
  std::string first;
  std::string last;
  std::vector<std::string> samples;  // Keys, by which a merge is cut into even ranges.
  LARCH_FIELDS(name, bytes, checksum, first, last, samples)
};

// Tables in the order of their keys, and apart.
using Series = std::vector<Table>;

class SeriesWriter {
 public:
  struct Shape {
    storage::Path folder;
    uint64_t table_bytes = 0;
    uint64_t bytes_per_sample = 0;
  };

  explicit SeriesWriter(const Shape& shape);

  bool can_take(std::string_view key) const { return key > last_; }
  void add(std::string_view key, std::string_view value);
  // It may be empty. The writer then begins another.
  Series finish();

 private:
  void end_table();

  const Shape& shape_;
  Series tables_;
  std::optional<storage::TableWriter> writer_;  // Of the last of those.
  std::string last_;
  uint64_t next_sample_;  // In that table's bytes.
};

}  // namespace larch::bulk
