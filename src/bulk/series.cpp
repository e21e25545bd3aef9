#include "bulk/series.h"

#include <fmt/core.h>

#include <utility>

#include "base/check.h"
#include "base/random.h"

namespace larch::bulk {

// Series of shuffled nodes are all alike, so samples at the same places would be of nearly the same keys.
SeriesWriter::SeriesWriter(const Shape& shape)
    : shape_(shape), next_sample_(random_number() % shape.bytes_per_sample) {}

void SeriesWriter::add(std::string_view key, std::string_view value) {
  LARCH_CHECK(can_take(key));  // RocksDB sees the order only within one table.
  if (!writer_) {
    tables_.push_back({.name = fmt::format("{:016x}.table", random_number()), .first = std::string(key)});
    writer_.emplace(shape_.folder / tables_.back().name);
  }
  writer_->add(key, value);
  last_ = key;
  const uint64_t bytes = writer_->bytes();
  for (; next_sample_ < bytes; next_sample_ += shape_.bytes_per_sample)
    tables_.back().samples.push_back(last_);
  if (bytes >= shape_.table_bytes) end_table();
}

void SeriesWriter::end_table() {
  Table& table = tables_.back();
  next_sample_ -= writer_->bytes();
  table.checksum = writer_->finish();
  table.bytes = writer_->bytes();
  table.last = last_;
  writer_.reset();
}

Series SeriesWriter::finish() {
  if (writer_) end_table();
  last_.clear();
  return std::exchange(tables_, {});
}

}  // namespace larch::bulk
