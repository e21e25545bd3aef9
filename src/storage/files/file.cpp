#include "storage/files/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "base/check.h"
#include "storage/files/chunks.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

Path parent_of(const Path& path) { return (fs::absolute(path) / "..").lexically_normal(); }

}  // namespace

File::File(Path path, int flags, std::string_view label) {
  if ((flags & O_DIRECTORY) != 0 || !is_under_a_key(path)) {
    *this = raw(std::move(path), flags);
    return;
  }
  LARCH_CHECK((flags & O_APPEND) == 0);
  const bool writes = (flags & O_ACCMODE) != O_RDONLY;
  const int access = writes ? O_RDWR : O_RDONLY;
  chunks_ = std::make_shared<Chunks>(raw(path, (flags & ~(O_ACCMODE | O_DIRECT)) | access), writes, label);
  path_ = std::move(path);
}

File File::raw(Path path, int flags) {
  File file;
  file.path_ = std::move(path);
  file.descriptor_ = net::Descriptor(::open(file.path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  file.check(file.descriptor() >= 0, "open");
  return file;
}

bool File::may_have_label(std::string_view label) const { return !chunks_ || chunks_->label() == label; }

int File::descriptor() const { return (chunks_ ? chunks_->raw() : *this).descriptor_.get(); }

uint64_t File::size() const {
  struct stat status {};
  check(::fstat(descriptor(), &status) == 0, "examine");
  return chunks_ ? Chunks::size_within(status.st_size) : status.st_size;
}

std::string File::read(uint64_t offset, size_t most) const {
  std::string bytes(most, '\0');
  bytes.resize(read_into(offset, bytes));
  return bytes;
}

// A read that fails partway gives a short count, and only the next call gives the error. None is made at the
// end of the file, where O_DIRECT could refuse the offset.
size_t File::read_into(uint64_t offset, std::span<char> buffer) const {
  if (chunks_) return chunks_->read_into(offset, buffer);
  for (size_t filled = 0;;) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(
        descriptor(), buffer.data() + filled, buffer.size() - filled, static_cast<off_t>(offset + filled)));
    check(count >= 0, "read");
    filled += count;
    if (count == 0 || filled == buffer.size() || offset + filled >= size()) return filled;
  }
}

void File::write(uint64_t offset, std::string_view bytes) const {
  if (chunks_) return chunks_->write(offset, bytes);
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    check(count >= 0 || errno == EINTR, "write");
    if (count < 0) continue;
    bytes.remove_prefix(count);
    offset += count;
  }
}

void File::sync() const { check(::fdatasync(descriptor()) == 0, "sync"); }

void File::forget_cached() const {
  errno = ::posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  check(errno == 0, "drop the cached pages of");
}

void File::start_writeback(uint64_t offset, uint64_t length) const {
  if (chunks_) length = 0;  // To the end, since its bytes lie further on.
  const int result = ::sync_file_range(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(length),
                                       SYNC_FILE_RANGE_WRITE);
  check(result == 0 || errno == ENOSYS, "write");
}

void File::check(bool succeeded, std::string_view action) const {
  if (succeeded) return;
  // With direct I/O, Linux has codes of its own for a drive's medium, integrity and target errors.
  const int error = errno == ENODATA || errno == EILSEQ || errno == EREMOTEIO ? EIO : errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot {} {}", action, path_.string()));
}

std::optional<uint64_t> size_of_file(const Path& path) {
  std::error_code missing;
  const uint64_t stored = fs::file_size(path, missing);
  if (missing) return std::nullopt;
  return is_under_a_key(path) ? Chunks::size_within(stored) : stored;
}

void sync_folder(const Path& folder) { File(folder, O_RDONLY | O_DIRECTORY).sync(); }

void make_folder(const Path& folder) {
  if (!fs::create_directories(folder)) return;
  fs::permissions(folder, fs::perms::owner_all);
  sync_folder(parent_of(folder));
}

void rename_durably(const Path& from, const Path& to) {
  fs::rename(from, to);
  sync_folder(parent_of(to));
  if (parent_of(from) != parent_of(to)) sync_folder(parent_of(from));
}

File lock_folder(const Path& folder) {
  File lock(folder, O_RDONLY | O_DIRECTORY);
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("{} is in use by another process", folder.string()));
  }
  return lock;
}

}  // namespace larch::storage
