#include "storage/rocks/lazy_tables.h"

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "net/descriptor.h"
#include "storage/rocks/damage_watch.h"
#include "storage/rocks/encrypting_file_system.h"

namespace larch::storage {
namespace {

using rocksdb::FileOptions;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using Debug = rocksdb::IODebugContext;
using OpenFile = std::unique_ptr<rocksdb::FSRandomAccessFile>;

// Together they stay within the descriptors that connections may not take.
constexpr size_t kShareKept = 8;
constexpr size_t kShareBorrowed = 16;

// RocksDB doesn't tell a table's factory the name of the file that this thread has just opened for it.
std::string& last_opened() {
  thread_local std::string name;
  return name;
}

class SparingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  SparingFileSystem() : FileSystemWrapper(encrypting_file_system()) {}
  const char* Name() const override { return "LarchSparingFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options, OpenFile* file,
                               Debug* /*debug*/) override {
    last_opened() = name;
    return borrow(name, options, [&](OpenFile& opened) {
      if (++kept_ <= net::descriptor_limit() / kShareKept) {
        *file = std::make_unique<Kept>(*this, std::move(opened));
      } else {
        --kept_;
        *file = std::make_unique<Closed>(*this, name, options, *opened);
      }
      return IOStatus();
    });
  }

 private:
  struct Kept final : rocksdb::FSRandomAccessFileOwnerWrapper {
    Kept(SparingFileSystem& owner, OpenFile opened)
        : FSRandomAccessFileOwnerWrapper(std::move(opened)), files(owner) {}
    Kept(const Kept&) = delete;
    Kept& operator=(const Kept&) = delete;
    ~Kept() override { --files.kept_; }

    SparingFileSystem& files;
  };

  struct Closed final : rocksdb::FSRandomAccessFile {
    Closed(SparingFileSystem& owner, std::string path, const FileOptions& how,
           const FSRandomAccessFile& opened)
        : files(owner), name(std::move(path)), options(how), alignment(opened.GetRequiredBufferAlignment()) {}

    IOStatus Read(uint64_t offset, size_t size, const IOOptions& io, rocksdb::Slice* result, char* scratch,
                  Debug* debug) const override {
      return files.borrow(name, options, [&](const OpenFile& file) {
        file->Hint(kRandom);
        return file->Read(offset, size, io, result, scratch, debug);
      });
    }
    bool use_direct_io() const override { return options.use_direct_reads; }
    size_t GetRequiredBufferAlignment() const override { return alignment; }

    SparingFileSystem& files;
    const std::string name;
    const FileOptions options;
    const size_t alignment;
  };

  template <class Use>
  IOStatus borrow(const std::string& name, const FileOptions& options, const Use& use) {
    const size_t most = net::descriptor_limit() / kShareBorrowed;
    std::unique_lock lock(mutex_);
    returned_.wait(lock, [&] { return borrowed_ <= most; });
    ++borrowed_;
    lock.unlock();
    OpenFile file;
    IOStatus status = target()->NewRandomAccessFile(name, options, &file, nullptr);
    if (status.ok()) status = use(file);
    file.reset();
    lock.lock();
    --borrowed_;
    returned_.notify_one();
    return status;
  }

  std::atomic<size_t> kept_ = 0;
  std::mutex mutex_;  // Guards `borrowed_`.
  std::condition_variable returned_;
  size_t borrowed_ = 0;
};

class WatchedTables final : public rocksdb::TableFactory {
 public:
  explicit WatchedTables(std::shared_ptr<TableFactory> inner) : inner_(std::move(inner)) {}

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& reading,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file, uint64_t size,
                                 std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool /*prefetch*/) const override {
    // Else the first read of a table would wait for megabytes of filters, and they would flood the cache.
    rocksdb::Status status = inner_->NewTableReader(reading, options, std::move(file), size, reader,
                                                    /*prefetch_index_and_filter_in_cache=*/false);
    if (!status.ok()) DamageWatch::report(last_opened() + " can't be opened: " + status.ToString());
    return status;
  }
  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return inner_->NewTableBuilder(options, file);
  }
  bool IsDeleteRangeSupported() const override { return inner_->IsDeleteRangeSupported(); }
  bool IsInstanceOf(const std::string& name) const override { return inner_->IsInstanceOf(name); }
  const char* Name() const override { return inner_->Name(); }
  const Customizable* Inner() const override { return inner_.get(); }

 private:
  const std::shared_ptr<TableFactory> inner_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> sparing_file_system() { return std::make_shared<SparingFileSystem>(); }

std::shared_ptr<rocksdb::TableFactory> watching_opens(std::shared_ptr<rocksdb::TableFactory> tables) {
  return std::make_shared<WatchedTables>(std::move(tables));
}

}  // namespace larch::storage
