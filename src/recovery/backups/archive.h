#pragma once

#include <optional>
#include <string>
#include <vector>

#include "recovery/backups/folder_key.h"
#include "recovery/copy/fingerprint.h"
#include "recovery/copy/listing.h"

namespace larch::recovery {

struct Backup {
  uint64_t number = 0;
  std::string began;  // UTC, as ISO 8601.
  std::string cluster;
  ServerId source;
  Listing listing;
  // As of its entry. None in format 1, or if its server had just been rebuilt and so had no log.
  std::optional<Fingerprint> fingerprint;
  bool may_be_stale = false;  // It was allowed to lack acknowledged writes.
  bool says_if_stale = true;  // Format 1 doesn't.

  // The first entry of the log that it takes to compare the two.
  Index log_needed_from() const { return fingerprint ? fingerprint->timed : listing.index; }
};

// Throws std::runtime_error if the last of these may be stale without saying so, and another is further
// along.
void check_that_newest_is_known(const std::vector<Backup>& backups);

// A folder of backups. Each is one small manifest; the files that they name are stored once, by checksum.
// It may hold those of several clusters, since a restore makes a new one.
class Archive {
 public:
  // Throws std::runtime_error unless a key file is given for an encrypted folder, and none for a plain one.
  explicit Archive(storage::Path folder, const storage::Path& key_file = {});

  // Comes before any write. It makes the folder if there is none, an encrypted one if a key file was given.
  void create() const;
  // Keeps other backups out, and changes of key.
  storage::File lock() const;
  FolderKey* key() { return key_ ? &*key_ : nullptr; }

  const storage::Path& folder() const { return folder_; }
  storage::Path files_folder() const {
    return folder_ / (key_ ? FolderKey::kEncryptedFiles : FolderKey::kPlainFiles);
  }
  // Its owner is the backups'. A folder that several users share may belong to none of them.
  storage::Path owned_folder() const { return exists(files_folder()) ? files_folder() : folder_; }
  storage::Path place_of(const storage::CheckpointFile& file) const { return files_folder() / file.checksum; }
  storage::Path access_folder(const std::string& cluster) const { return folder_ / ("access-" + cluster); }
  std::vector<storage::Path> access_folders() const;  // Of every cluster.
  storage::Path log_folder(const std::string& cluster) const { return folder_ / ("log-" + cluster); }

  std::vector<uint64_t> numbers() const;  // Rising.
  // Throws storage::Damaged, or std::runtime_error if there is no such backup.
  Backup read(uint64_t number) const;
  // Oldest first, by what they hold: a stale one comes before those that are further along in its history.
  // Without a name, all. It warns of damaged manifests, and leaves them out.
  std::vector<Backup> backups_of(const std::string& cluster) const;
  // The same, but never empty. Without a name, the folder must hold only one cluster's. Throws
  // storage::Damaged if a damaged manifest is later than all of these. Warns if another could be taken for
  // the newest.
  std::vector<Backup> backups_of_one(const std::string& cluster) const;
  // Whether the archived log has the backup's own entry, with its fingerprint if it has one. Throws
  // storage::Damaged.
  bool is_in_log(const Backup& backup) const;
  // Checks every byte, and copies the files into `folder` unless that is empty. Throws storage::Damaged.
  void check(const Backup& backup, const storage::Path& copy_into = {}) const;
  // Checks each of their files once, and every manifest. Throws storage::Damaged, naming each damaged backup.
  void check_all(const std::vector<Backup>& backups) const;
  // Fills `folder` with links to the tables, and copies of the files that opening a store rewrites.
  void lend(const Backup& backup, const storage::Path& folder) const;

  // The rest is for whoever holds the lock on the folder.
  // The server whose files a backup of that cluster last began to copy, if any.
  ServerId last_source(const std::string& cluster) const;
  void note_source(const Backup& begun) const;
  // Gives the backup its number. Its files must be in place and synced.
  void add(Backup& backup) const;
  // Deletes all but that cluster's newest `count` backups and the last taken, its log before them, and every
  // file that neither a backup nor `coming` needs.
  void keep_newest(const std::string& cluster, size_t count, const Listing& coming = {}) const;
  // Deletes the files that neither a backup nor `coming` names.
  void drop_unneeded_files(const Listing& coming = {}) const;

 private:
  struct Manifests {
    std::vector<Backup> sound;
    std::vector<uint64_t> damaged;
  };

  Manifests read_all() const;
  bool is_behind(const Backup& backup, const Backup& earlier) const;
  storage::Path manifest_path(uint64_t number) const;
  void check(const Backup& backup, const storage::CheckpointFile& file, const storage::Path& copy_into) const;
  // Empty if it is sound.
  std::string fault_of(const storage::CheckpointFile& file, const storage::Path& copy_into) const;

  storage::Path folder_;
  std::optional<FolderKey> key_;
};

}  // namespace larch::recovery
