#include "storage/rocks/encrypting_file_system.h"

#include <fcntl.h>

#include "base/check.h"
#include "storage/files/cipher.h"

namespace larch::storage {
namespace {

using rocksdb::FileOptions;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;
using Debug = rocksdb::IODebugContext;

// No exception may pass through RocksDB.
template <class Act>
IOStatus status_after(const Act& act) try {
  act();
  return {};
} catch (const Damaged& damage) {
  return IOStatus::Corruption(damage.what());
} catch (const std::system_error& error) {
  if (error.code() == std::errc::no_such_file_or_directory) return IOStatus::PathNotFound(error.what());
  return error.code() == std::errc::no_space_on_device ? IOStatus::NoSpace(error.what())
                                                       : IOStatus::IOError(error.what());
}

struct DecryptingReader final : rocksdb::FSRandomAccessFile, rocksdb::FSSequentialFile {
  explicit DecryptingReader(const Path& path) : file(path, O_RDONLY) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& /*io*/, Slice* result, char* scratch,
                Debug* /*debug*/) const override {
    *result = {};
    return status_after([&] { *result = {scratch, file.read_into(offset, {scratch, size})}; });
  }
  IOStatus Read(size_t size, const IOOptions& io, Slice* result, char* scratch, Debug* debug) override {
    IOStatus status = Read(position, size, io, result, scratch, debug);
    position += result->size();
    return status;
  }
  IOStatus Skip(uint64_t size) override {
    position += size;
    return {};
  }

  const File file;
  uint64_t position = 0;
};

struct EncryptingWriter final : rocksdb::FSWritableFile {
  explicit EncryptingWriter(const Path& path) : file(path, O_WRONLY | O_CREAT | O_TRUNC) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& bytes, const IOOptions& /*io*/, Debug* /*debug*/) override {
    return status_after([&] {
      file.write(size, bytes.ToStringView());
      size += bytes.size();
    });
  }
  IOStatus Sync(const IOOptions& /*io*/, Debug* /*debug*/) override {
    return status_after([&] { file.sync(); });
  }
  IOStatus Flush(const IOOptions& /*io*/, Debug* /*debug*/) override { return {}; }
  IOStatus Close(const IOOptions& /*io*/, Debug* /*debug*/) override { return {}; }
  uint64_t GetFileSize(const IOOptions& /*io*/, Debug* /*debug*/) override { return size; }

  const File file;
  uint64_t size = 0;
};

struct EncryptingFileSystem final : rocksdb::FileSystemWrapper {
  EncryptingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}
  const char* Name() const override { return "LarchEncryptingFileSystem"; }

  IOStatus NewSequentialFile(const std::string& name, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file, Debug* debug) override {
    if (!is_under_a_key(name)) return target()->NewSequentialFile(name, options, file, debug);
    return status_after([&] { *file = std::make_unique<DecryptingReader>(name); });
  }
  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file, Debug* debug) override {
    if (!is_under_a_key(name)) return target()->NewRandomAccessFile(name, options, file, debug);
    return status_after([&] { *file = std::make_unique<DecryptingReader>(name); });
  }
  IOStatus NewWritableFile(const std::string& name, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, Debug* debug) override {
    if (!is_under_a_key(name)) return target()->NewWritableFile(name, options, file, debug);
    return status_after([&] { *file = std::make_unique<EncryptingWriter>(name); });
  }
  // Our options never lead to these two, which would write in the clear.
  IOStatus ReuseWritableFile(const std::string& name, const std::string& old_name, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSWritableFile>* file, Debug* debug) override {
    LARCH_CHECK(!is_under_a_key(name));
    return target()->ReuseWritableFile(name, old_name, options, file, debug);
  }
  IOStatus NewRandomRWFile(const std::string& name, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSRandomRWFile>* file, Debug* debug) override {
    LARCH_CHECK(!is_under_a_key(name));
    return target()->NewRandomRWFile(name, options, file, debug);
  }
  // Ingesting asks only so as to sync a table, which TableWriter has done.
  IOStatus ReopenWritableFile(const std::string& name, const FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file, Debug* debug) override {
    return is_under_a_key(name) ? IOStatus::NotSupported(name)
                                : target()->ReopenWritableFile(name, options, file, debug);
  }
  IOStatus GetFileSize(const std::string& name, const IOOptions& io, uint64_t* size, Debug* debug) override {
    if (!is_under_a_key(name)) return target()->GetFileSize(name, io, size, debug);
    return status_after([&] { *size = File(name, O_RDONLY).size(); });
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> encrypting_file_system() {
  return std::make_shared<EncryptingFileSystem>();
}

}  // namespace larch::storage
