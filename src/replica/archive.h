#pragma once

#include <string>
#include <vector>

#include "replica/listing.h"
#include "storage/file.h"

namespace larch::replica {

struct Backup {
  uint64_t number = 0;
  std::string began;  // UTC, as ISO 8601.
  std::string cluster;
  ServerId source;
  Listing listing;
};

// A folder of backups. Each is one small manifest; the files that they name are stored once, by checksum.
class Archive {
 public:
  explicit Archive(storage::Path folder) : folder_(std::move(folder)) {}

  const storage::Path& folder() const { return folder_; }
  storage::Path files_folder() const { return folder_ / "files"; }
  storage::Path place_of(const storage::CheckpointFile& file) const { return files_folder() / file.checksum; }

  std::vector<uint64_t> numbers() const;  // Rising.
  // Zero means the newest. Throws storage::Damaged, or std::runtime_error if there is no such backup.
  Backup read(uint64_t number) const;
  // Checks every byte, and copies the files into `folder` unless that is empty. Throws storage::Damaged.
  void check(const Backup& backup, const storage::Path& copy_into = {}) const;

  // The rest is for whoever holds the lock on the folder.
  // Gives the backup its number. Its files must be in place and synced.
  void add(Backup& backup) const;
  // Deletes all but the newest `count` backups, and every file that none of those needs.
  void keep_newest(size_t count) const;

 private:
  storage::Path manifest_path(uint64_t number) const;

  storage::Path folder_;
};

}  // namespace larch::replica
