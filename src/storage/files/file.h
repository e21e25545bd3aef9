#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "net/descriptor.h"

namespace larch::storage {

using Path = std::filesystem::path;

// Stored bytes are not what was written.
struct Damaged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Chunks;

// An open file. Here and below, a failed call throws std::system_error with the path in its message.
// Under a folder's key (see cipher.h) it is encrypted. Then it can only be added to, a crash in that may tear
// the 16 KiB before, and reading throws Damaged at any byte that has been changed.
class File {
 public:
  File() = default;
  // The flags of open(2). New files are for their owner alone. A new encrypted one gets the label, if that is
  // a checksum, and then none of its bytes can pass for those of a file with another.
  File(Path path, int flags, std::string_view label = {});
  // Never encrypted, for a log that must outlast a crash. Its writer puts each frame through
  // Cipher::of(path).
  static File raw(Path path, int flags);

  bool may_have_label(std::string_view label) const;  // A plain one may have any.
  int descriptor() const;
  const Path& path() const { return path_; }
  uint64_t size() const;
  std::string read(uint64_t offset, size_t most) const;  // Short only at the end of the file.
  size_t read_into(uint64_t offset, std::span<char> buffer) const;
  void write(uint64_t offset, std::string_view bytes) const;
  void sync() const;
  // Pages whose write-back failed stay in the cache as if they were on disk, and no later sync writes them.
  // After this call, what is read is on the disk, or will be once sync() succeeds.
  void forget_cached() const;
  // Starts writing a stretch to disk, so that a long copy never piles up in front of the log's syncs.
  void start_writeback(uint64_t offset, uint64_t length) const;

  // Throws for errno, unless the call succeeded.
  void check(bool succeeded, std::string_view action) const;

 private:
  Path path_;
  net::Descriptor descriptor_;
  std::shared_ptr<const Chunks> chunks_;  // In place of the descriptor.
};

// As File::size() has it. None if there is no such file.
std::optional<uint64_t> size_of_file(const Path& path);

void sync_folder(const Path& folder);
// Makes the folder and its parents, durably, for its owner alone.
void make_folder(const Path& folder);
void rename_durably(const Path& from, const Path& to);
// Throws `std::runtime_error` if another process holds the folder. The lock lasts as long as the result.
File lock_folder(const Path& folder);

}  // namespace larch::storage
