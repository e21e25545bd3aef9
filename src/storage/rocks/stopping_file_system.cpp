#include "storage/rocks/stopping_file_system.h"

#include <rocksdb/file_system.h>

#include "storage/files/bad_sectors.h"
#include "storage/files/disk_reads.h"
#include "storage/files/stop.h"
#include "storage/rocks/damage_watch.h"
#include "storage/rocks/lazy_tables.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace {

using rocksdb::DataVerificationInfo;
using rocksdb::FileOptions;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;
using Debug = rocksdb::IODebugContext;

// A missing file is left to RocksDB, which expects some and reports the others as corruption.
IOStatus checked(IOStatus status) {
  if (status.IsIOError() && !status.IsPathNotFound()) stop_on_disk_error(status.ToString());
  return status;
}

struct SequentialFile final : rocksdb::FSSequentialFileOwnerWrapper {
  using FSSequentialFileOwnerWrapper::FSSequentialFileOwnerWrapper;
  IOStatus Read(size_t size, const IOOptions& io, Slice* result, char* scratch, Debug* debug) override {
    return checked(target()->Read(size, io, result, scratch, debug));
  }
};

// A table, whose size never changes.
struct RandomAccessFile final : rocksdb::FSRandomAccessFileOwnerWrapper {
  RandomAccessFile(std::unique_ptr<FSRandomAccessFile> opened, std::string name, uint64_t size)
      : FSRandomAccessFileOwnerWrapper(std::move(opened)), name_(std::move(name)), size_(size) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& io, Slice* result, char* scratch,
                Debug* debug) const override {
    const uint64_t mended_before = blocks_mended();
    const auto is_whole = [&] { return result->size() == size || offset + result->size() >= size_; };
    IOStatus status = [&] {
      const TableRead timed;
      return target()->Read(offset, size, io, result, scratch, debug);
    }();
    // An error that no bad block explains is the whole disk's.
    if (!(status.ok() && is_whole()) && DamageWatch::try_to_mend(name_) && blocks_mended() != mended_before)
      status = target()->Read(offset, size, io, result, scratch, debug);
    const bool is_unreadable = status.IsIOError() && has_bad_sector(name_);
    if (!is_unreadable && (!checked(status).ok() || is_whole())) return status;
    // A compaction's read-ahead doesn't notice that it got too little, and later aborts.
    const std::string damage = name_ + (is_unreadable ? " has unreadable sectors" : " has been cut short");
    DamageWatch::report(damage);
    return IOStatus::Corruption(damage);
  }
  IOStatus MultiRead(rocksdb::FSReadRequest* reads, size_t count, const IOOptions& io,
                     Debug* debug) override {
    return FSRandomAccessFile::MultiRead(reads, count, io, debug);  // NOLINT: one checked Read for each.
  }

 private:
  const std::string name_;
  const uint64_t size_;
};

struct WritableFile final : rocksdb::FSWritableFileOwnerWrapper {
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;
  IOStatus Append(const Slice& bytes, const IOOptions& io, Debug* debug) override {
    return checked(target()->Append(bytes, io, debug));
  }
  IOStatus Append(const Slice& bytes, const IOOptions& io, const DataVerificationInfo& /*unused*/,
                  Debug* debug) override {
    return Append(bytes, io, debug);
  }
  IOStatus PositionedAppend(const Slice& bytes, uint64_t offset, const IOOptions& io, Debug* debug) override {
    return checked(target()->PositionedAppend(bytes, offset, io, debug));
  }
  IOStatus PositionedAppend(const Slice& bytes, uint64_t offset, const IOOptions& io,
                            const DataVerificationInfo& /*unused*/, Debug* debug) override {
    return PositionedAppend(bytes, offset, io, debug);
  }
  IOStatus Truncate(uint64_t size, const IOOptions& io, Debug* debug) override {
    return checked(target()->Truncate(size, io, debug));
  }
  IOStatus Close(const IOOptions& io, Debug* debug) override { return checked(target()->Close(io, debug)); }
  IOStatus Flush(const IOOptions& io, Debug* debug) override { return checked(target()->Flush(io, debug)); }
  IOStatus Sync(const IOOptions& io, Debug* debug) override { return checked(target()->Sync(io, debug)); }
  IOStatus Fsync(const IOOptions& io, Debug* debug) override { return checked(target()->Fsync(io, debug)); }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& io, Debug* debug) override {
    return checked(target()->RangeSync(offset, size, io, debug));
  }
};

struct Directory final : rocksdb::FSDirectoryWrapper {
  using FSDirectoryWrapper::FSDirectoryWrapper;
  IOStatus Fsync(const IOOptions& io, Debug* debug) override {
    return checked(FSDirectoryWrapper::Fsync(io, debug));
  }
  IOStatus FsyncWithDirOptions(const IOOptions& io, Debug* debug,
                               const rocksdb::DirFsyncOptions& options) override {
    // A compaction's last step before its tables count. It may have dropped the error of the read.
    if (const auto& damage = DamageWatch::damage_in_compaction()) return IOStatus::Corruption(*damage);
    return checked(FSDirectoryWrapper::FsyncWithDirOptions(io, debug, options));
  }
};

template <class Wrapper, class Opened, class... More>
IOStatus wrap(const IOStatus& status, std::unique_ptr<Opened>* opened, const More&... more) {
  if (checked(status).ok()) *opened = std::make_unique<Wrapper>(std::move(*opened), more...);
  return status;
}

void mend_end_of(const std::string& table) {
  try {
    if (table.ends_with(".sst") && has_bad_end(table)) DamageWatch::try_to_mend(table);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): opening it meets the error again.
  }
}

struct StoppingFileSystem final : rocksdb::FileSystemWrapper {
  StoppingFileSystem() : FileSystemWrapper(sparing_file_system()) {}
  const char* Name() const override { return "LarchStoppingFileSystem"; }

  IOStatus NewSequentialFile(const std::string& name, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file, Debug* debug) override {
    return wrap<SequentialFile>(target()->NewSequentialFile(name, options, file, debug), file);
  }
  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file, Debug* debug) override {
    mend_end_of(name);
    uint64_t size = 0;
    if (IOStatus status = GetFileSize(name, {}, &size, debug); !status.ok()) {
      if (name.ends_with(".sst")) DamageWatch::report(name + " is missing");
      return status;
    }
    return wrap<RandomAccessFile>(target()->NewRandomAccessFile(name, options, file, debug), file, name,
                                  size);
  }
  IOStatus NewWritableFile(const std::string& name, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, Debug* debug) override {
    return wrap<WritableFile>(target()->NewWritableFile(name, options, file, debug), file);
  }
  IOStatus NewDirectory(const std::string& name, const IOOptions& io,
                        std::unique_ptr<rocksdb::FSDirectory>* folder, Debug* debug) override {
    return wrap<Directory>(target()->NewDirectory(name, io, folder, debug), folder);
  }
  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& io,
                      Debug* debug) override {
    return checked(target()->RenameFile(from, to, io, debug));
  }
  IOStatus DeleteFile(const std::string& name, const IOOptions& io, Debug* debug) override {
    if (name.ends_with(".sst")) target()->DeleteFile(parity_path(name), io, debug).PermitUncheckedError();
    return target()->DeleteFile(name, io, debug);
  }
  // RocksDB would report a failure of these as corruption, or as a missing file.
  IOStatus GetFileSize(const std::string& name, const IOOptions& io, uint64_t* size, Debug* debug) override {
    return checked(target()->GetFileSize(name, io, size, debug));
  }
  IOStatus FileExists(const std::string& name, const IOOptions& io, Debug* debug) override {
    return checked(target()->FileExists(name, io, debug));
  }
  IOStatus GetChildren(const std::string& folder, const IOOptions& io, std::vector<std::string>* names,
                       Debug* debug) override {
    return checked(target()->GetChildren(folder, io, names, debug));
  }
};

}  // namespace

rocksdb::Env& stopping_environment() {
  // Never destroyed: RocksDB's own threads outlive static destructors.
  static rocksdb::Env* const kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<StoppingFileSystem>()).release();
  return *kEnvironment;
}

}  // namespace larch::storage
