#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/files/checksum.h"

// Beside each table lies a file of about 1% of its size, from which its bad blocks are made again in place.
// A table never changes, so a mended one has the very bytes that were written, whatever has been applied or
// compacted since. parity.cpp has the format, and journal/mending-blocks.md the reasons.
namespace larch::storage {

Path parity_path(const Path& table);

// Takes a table's bytes, in order.
class Parity {
 public:
  Parity();
  void add(std::string_view bytes);
  std::string checksum() const { return checksum_.text(); }  // Of the table.
  // Call once. Not synced, and a failure is ignored: the scrub writes again what is missing or wrong.
  void write_beside(const Path& table);

 private:
  void add_block(std::string_view block);
  std::string finish();

  Checksum checksum_;
  uint64_t size_ = 0;
  std::string partial_;
  std::vector<uint32_t> sums_;
  std::string cells_;
};

// The checksum of the table that this one's parity was made from, if there is any, and the sizes agree.
std::optional<std::string> checksum_in_parity(const Path& table);

// Reads a table from the disk, and rewrites the blocks that are wrong or unreadable, but only if the whole
// then has its checksum: this one, or else the MANIFEST's, or else its parity's. Otherwise throws Damaged.
void mend_table(const Path& table, std::string_view checksum = {});
// Whether the last blocks disagree with the parity. RocksDB reads them without checking them all.
bool has_bad_end(const Path& table);
// Reads a table from the disk, and mends it or else its parity. Throws Damaged. `after_read` gets the size of
// each read, and may wait or throw.
void scrub_table(const Path& table, std::string_view checksum,
                 const std::function<void(uint64_t)>& after_read);

// The file name of the first table that an error's text mentions.
std::optional<std::string> table_named_in(std::string_view error);
uint64_t blocks_mended();  // By this process.

}  // namespace larch::storage
