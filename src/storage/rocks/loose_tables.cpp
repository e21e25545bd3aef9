#include "storage/rocks/loose_tables.h"

#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

#include "storage/rocks/encrypting_file_system.h"
#include "storage/rocks/rocks_options.h"

namespace larch::storage {
namespace {

const rocksdb::Options& options() {
  // Never destroyed: RocksDB's own threads outlive static destructors.
  static const auto* const kOptions = [] {
    auto* made = new rocksdb::Options(rocks_options(/*memory_bytes=*/32 << 20));
    made->env = rocksdb::NewCompositeEnv(encrypting_file_system()).release();
    return made;
  }();
  return *kOptions;
}

}  // namespace

TableWriter::TableWriter(const Path& path) {
  rocksdb::EnvOptions file;
  file.bytes_per_sync = options().bytes_per_sync;
  writer_ =
      std::make_unique<rocksdb::SstFileWriter>(file, options(), nullptr, /*invalidate_page_cache=*/false,
                                               rocksdb::Env::IO_TOTAL, /*skip_filters=*/true);
  throw_if_failed(writer_->Open(path));
}

TableWriter::~TableWriter() = default;

void TableWriter::add(std::string_view key, std::string_view value) {
  throw_if_failed(writer_->Put(key, value));
}

uint64_t TableWriter::bytes() const { return writer_->FileSize(); }

std::string TableWriter::finish() {
  rocksdb::ExternalSstFileInfo table;
  throw_if_failed(writer_->Finish(&table));
  return table.file_checksum;
}

TableReader::TableReader(const Path& path, std::string_view position)
    : reader_(std::make_unique<rocksdb::SstFileReader>(options())) {
  throw_if_failed(reader_->Open(path));
  rocksdb::ReadOptions once;
  once.fill_cache = false;
  iterator_.reset(reader_->NewIterator(once));
  iterator_->Seek(position);
  after_move();
}

TableReader::~TableReader() = default;

std::string_view TableReader::value() const { return iterator_->value().ToStringView(); }

void TableReader::next() {
  iterator_->Next();
  after_move();
}

void TableReader::after_move() {
  key_ = iterator_->Valid() ? iterator_->key().ToStringView() : std::string_view();
  if (has_ended()) throw_if_failed(iterator_->status());
}

// Version 7.8's known faults in ingesting need tables in level 0, or a compaction. An empty store has
// neither.
void make_store_of(std::span<const LooseTable> tables, const Path& folder) {
  rocksdb::Options settings = options();
  settings.create_if_missing = settings.error_if_exists = true;
  rocksdb::DB* opened = nullptr;
  throw_if_failed(rocksdb::DB::Open(settings, folder, &opened));
  const std::unique_ptr<rocksdb::DB> db(opened);

  rocksdb::IngestExternalFileArg all{.column_family = db->DefaultColumnFamily()};
  all.options.move_files = true;
  all.options.write_global_seqno = false;
  all.options.verify_file_checksum = false;
  for (const LooseTable& table : tables) {
    const Path link = folder / table.path.filename();  // RocksDB deletes the name that it is given.
    std::filesystem::create_hard_link(table.path, link);
    all.external_files.push_back(link);
    all.files_checksums.push_back(table.checksum);
    all.files_checksum_func_names.emplace_back(
        settings.file_checksum_gen_factory->CreateFileChecksumGenerator({})->Name());
  }
  if (!tables.empty()) throw_if_failed(db->IngestExternalFiles({all}));
  throw_if_failed(db->Close());
}

}  // namespace larch::storage
