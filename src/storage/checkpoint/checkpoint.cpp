#include "storage/checkpoint/checkpoint.h"

#include <fcntl.h>
#include <rocksdb/db.h>

#include <climits>

#include "base/codec.h"
#include "storage/files/checksum.h"
#include "storage/rocks/lazy_tables.h"
#include "storage/rocks/rocks_options.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace {

// RocksDB's words for a bad footer may name no table.
void throw_naming_table(const rocksdb::Status& status, const Path& folder) {
  if (status.IsCorruption() && !table_named_in(status.ToString())) {
    for (const Path& file : std::filesystem::directory_iterator(folder)) {
      if (file.extension() == ".sst" && has_bad_end(file)) throw Damaged(file.string() + " has a bad end");
    }
  }
  throw_if_failed(status);
}

}  // namespace

Checkpoint describe_checkpoint(const Path& folder, OnDiskError on_error) {
  rocksdb::Options options = rocks_options(/*memory_bytes=*/8 << 20);
  static rocksdb::Env* const kFailing = rocksdb::NewCompositeEnv(sparing_file_system()).release();
  if (on_error == OnDiskError::fail) options.env = kFailing;
  options.max_open_files = 32;
  options.skip_stats_update_on_db_open = true;
  rocksdb::DB* opened = nullptr;
  throw_naming_table(rocksdb::DB::OpenForReadOnly(options, folder, &opened), folder);
  const std::unique_ptr<rocksdb::DB> db(opened);

  Checkpoint checkpoint;
  std::string encoded;
  if (const rocksdb::Status status = db->Get({}, kBookmarkKey, &encoded); !status.IsNotFound()) {
    throw_naming_table(status, folder);
    checkpoint.bookmark = codec::decode<state::Bookmark>(encoded);
  }
  std::vector<rocksdb::LiveFileMetaData> tables;
  db->GetLiveFilesMetaData(&tables);
  for (const rocksdb::LiveFileMetaData& table : tables) {
    checkpoint.files.push_back({table.relative_filename, table.size, table.file_checksum});
  }
  const std::string current = File(folder / "CURRENT", O_RDONLY).read(0, NAME_MAX);
  for (const std::string& name : {current.substr(0, current.find('\n')), std::string("CURRENT")}) {
    const File file(folder / name, O_RDONLY);
    checkpoint.files.push_back({name, file.size(), Checksum::of(file)});
  }
  return checkpoint;
}

consensus::SnapshotPosition position_of(const state::Bookmark& bookmark) {
  if (bookmark.consensus.empty()) return {};
  return codec::decode<consensus::SnapshotPosition>(bookmark.consensus);
}

}  // namespace larch::storage
