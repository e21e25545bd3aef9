#pragma once

#include <memory>
#include <span>
#include <string>

#include "storage/files/file.h"

namespace rocksdb {
class Iterator;
class SstFileReader;
class SstFileWriter;
}  // namespace rocksdb

// Tables that belong to no store yet. All of this throws std::system_error or Damaged, and stops no process.
namespace larch::storage {

// Makes a table such as a store's last level has.
class TableWriter {
 public:
  explicit TableWriter(const Path& path);
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  ~TableWriter();

  void add(std::string_view key, std::string_view value);  // Keys must rise.
  uint64_t bytes() const;
  std::string finish();  // Syncs the file, and returns its checksum.

 private:
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
};

class TableReader {
 public:
  // It starts at the first key at or after the position.
  TableReader(const Path& path, std::string_view position);
  TableReader(const TableReader&) = delete;
  TableReader& operator=(const TableReader&) = delete;
  ~TableReader();

  bool has_ended() const { return key_.empty(); }
  std::string_view key() const { return key_; }
  std::string_view value() const;
  void next();

 private:
  void after_move();

  std::unique_ptr<rocksdb::SstFileReader> reader_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  std::string_view key_;
};

struct LooseTable {
  Path path;
  std::string checksum;
};

// Makes a store in a new folder, of hard links to these tables. They must not overlap.
void make_store_of(std::span<const LooseTable> tables, const Path& folder);

}  // namespace larch::storage
