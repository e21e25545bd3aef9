#pragma once

#include "storage/files/cipher.h"

namespace larch::recovery {

// The key of an encrypted folder of backups. It is drawn once, and kept in the folder twice, encrypted with
// the operator's key. Calls throw std::runtime_error, with a message for the operator.
class FolderKey {
 public:
  static constexpr const char* kPlainFiles = "files";
  static constexpr const char* kEncryptedFiles = "larch-encrypted";

  // Puts the folder under its key, if it has one yet. Refuses a plain folder, and a wrong key.
  FolderKey(storage::Path folder, const storage::Path& key_file);

  // Gives the folder a key, unless it has one.
  void create() const;
  // From now on only that file opens the folder. It also mends a copy.
  void change_to(const storage::Path& key_file) const;
  // What is wrong with one of the copies, if anything.
  const std::string& flaw() const { return flaw_; }

 private:
  std::optional<storage::Secret> read_copies(std::string& flaw) const;
  void write_copies(const storage::Secret& key, const storage::Cipher& wrapping) const;

  storage::Path folder_;
  storage::Cipher wrapping_;
  std::string flaw_;
};

bool is_encrypted(const storage::Path& folder);
// For a place that is about to get data in the clear.
void check_outside_encrypted_folders(const storage::Path& place);

}  // namespace larch::recovery
