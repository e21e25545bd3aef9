#pragma once

#include <cstdint>
#include <filesystem>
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

// An open file. Here and below, a failed call throws std::system_error with the path in its message.
class File {
 public:
  File() = default;
  File(Path path, int flags);  // The flags of open(2). New files are for their owner alone.

  int descriptor() const { return descriptor_.get(); }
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
};

void sync_folder(const Path& folder);
// Makes the folder and its parents, durably, for its owner alone.
void make_folder(const Path& folder);
void rename_durably(const Path& from, const Path& to);
// Throws `std::runtime_error` if another process holds the folder. The lock lasts as long as the result.
File lock_folder(const Path& folder);

}  // namespace larch::storage
