#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <string>

#include "storage/files/file.h"

// It replaces posix_fadvise, so only one file of a program may include it.
namespace larch::storage {

// A file as Linux leaves it after a failed sync: it reads as it was written, and syncs succeed, but once its
// pages leave the cache it has only what reached the disk.
class FailedWriteBack {
 public:
  FailedWriteBack(const Path& path, std::string on_disk) : file_(path, O_RDWR), on_disk_(std::move(on_disk)) {
    current_ = this;
  }
  FailedWriteBack(const FailedWriteBack&) = delete;
  FailedWriteBack& operator=(const FailedWriteBack&) = delete;
  ~FailedWriteBack() { current_ = nullptr; }

  void evict() const {
    if (current_.exchange(nullptr) != nullptr) file_.write(0, on_disk_);
  }

  static void on_drop(int descriptor) {
    const FailedWriteBack* failure = current_;
    if (failure != nullptr && inode_of(descriptor) == inode_of(failure->file_.descriptor())) failure->evict();
  }

 private:
  static ino_t inode_of(int descriptor) {
    struct stat status {};
    ::fstat(descriptor, &status);
    return status.st_ino;
  }

  static inline std::atomic<const FailedWriteBack*> current_;
  const File file_;
  const std::string on_disk_;
};

}  // namespace larch::storage

// NOLINTNEXTLINE(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
extern "C" int posix_fadvise(int descriptor, off_t /*offset*/, off_t /*length*/, int advice) noexcept {
  if (advice == POSIX_FADV_DONTNEED) larch::storage::FailedWriteBack::on_drop(descriptor);
  return 0;
}
