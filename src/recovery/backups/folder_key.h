#pragma once

#include "recovery/backups/handover.h"
#include "storage/files/cipher.h"

namespace larch::recovery {

// The keys of an encrypted folder of backups. One is drawn at first, and another at each change of the
// operator's key, under which they are kept in the folder, twice. Calls throw std::runtime_error, with a
// message for the operator.
class FolderKey {
 public:
  static constexpr const char* kPlainFiles = "files";
  static constexpr const char* kEncryptedFiles = "larch-encrypted";

  // Puts the folder under its key, if it has one yet, and keeps that from being changed. Refuses a plain
  // folder, and a wrong key.
  FolderKey(storage::Path folder, const storage::Path& key_file);

  // Gives the folder a key, unless it has one.
  void create() const;
  // Once the folder is locked: takes up a change that came since this was made, or refuses the old key.
  void refresh() const;
  // For an archive, which runs through changes: listen once it has locked its log, and heed before each
  // write.
  void listen(const storage::Path& log_folder);
  void heed() const;
  // What is wrong with one of the copies, if anything.
  const std::string& flaw() const { return flaw_; }

  // From now on only the new key opens the folder, and nothing that the old one opened leads to what is
  // written later. It also mends a copy.
  static void change(const storage::Path& folder, const storage::Path& key_file,
                     const storage::Path& new_key_file);

 private:
  storage::Path folder_;
  storage::Cipher wrapping_;
  std::string flaw_;
  std::optional<Handover> handover_;
  std::optional<storage::File> against_changes_;  // Unless it listens.
};

bool is_encrypted(const storage::Path& folder);
// For a place that is about to get data in the clear.
void check_outside_encrypted_folders(const storage::Path& place);

}  // namespace larch::recovery
