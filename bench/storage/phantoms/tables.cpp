// phantom_tables FOLDER: makes the moulds.
// phantom_tables FOLDER STORE SHELVES: adds phantoms to a closed store. This needs phantom_disk preloaded.

#include <fcntl.h>
#include <fmt/core.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <utime.h>

#include <future>
#include <iostream>
#include <map>

#include "base/file.h"
#include "bench/clinic/clinic_data.h"
#include "phantoms.h"
#include "storage/rocks/rocks_options.h"

namespace larch::phantoms {
namespace {

using bench::kChartsOnShelf;
using storage::throw_if_failed;

constexpr uint64_t kMemory = 256 << 20;
constexpr std::array<int64_t, kHeights> kShelvesInTable{1, 10, 100, 1000};
// A level has one of so many entries of the charts. With one in ten it would be full, and so be compacted.
constexpr std::array<uint64_t, kHeights> kRarity{1, 11, 110, 1100};

using Chart = std::map<std::string, std::string>;  // By what follows the shelf's name in the key.

std::vector<Chart> charts_on_shelf() {
  const bench::ClinicData data(1, kChartsOnShelf, {.shelved = true});
  std::vector<Chart> charts;
  for (int64_t patient = 1; patient <= kChartsOnShelf; ++patient) {
    std::vector<Update> updates;
    data.add_patient(patient, updates);
    const Key root = data.chart(patient);
    Chart& chart = charts.emplace_back();
    for (const Update& update : updates) {
      if (const Set& node = std::get<Set>(update); root.contains(node.key))
        chart[node.key.bytes.substr(root.parent_bytes().size())] = node.value;
    }
  }
  return charts;
}

// Higher levels have stretches of the same nodes, as if they had been set again. So every answer is known,
// even though their filters, which hashed the marker, deny them.
void make_mould(const std::string& path, size_t height, const std::vector<Chart>& charts) {
  const rocksdb::Options options = storage::rocks_options(kMemory);
  options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->checksum = rocksdb::kNoChecksum;
  rocksdb::SstFileWriter writer({}, options, nullptr, false, rocksdb::Env::IO_TOTAL,
                                /*skip_filters=*/height == 0 && !getenv("X_FILTER"));
  throw_if_failed(writer.Open(path));
  const int64_t shelves = kShelvesInTable.at(height);
  for (int64_t shelf = 0, nodes = 0; shelf < shelves; ++shelf) {
    const Key root =
        bench::keys::shelf(std::string(marker_at(height)) + std::to_string(shelves + shelf).substr(1));
    for (const Chart& chart : charts) {
      const auto size = static_cast<int64_t>(chart.size());
      for (int64_t first = 0; first < size; first += bench::kEntryFields) {
        if (bench::hash_of(height, ++nodes) % kRarity.at(height) != 0) continue;
        std::for_each_n(
            std::next(chart.begin(), first), std::min(bench::kEntryFields, size - first),
            [&](const auto& node) { throw_if_failed(writer.Put(root.bytes + node.first, node.second)); });
      }
    }
  }
  throw_if_failed(writer.Finish());

  // The cache tells tables apart by this.
  rocksdb::SstFileReader reader(options);
  throw_if_failed(reader.Open(path));
  const size_t id = read_file(path).rfind(reader.GetTableProperties()->db_session_id);
  storage::File(path, O_WRONLY).write(id + 2, marker_at(height));
  const auto table = reader.GetTableProperties();
  fmt::print("mould {}: {} nodes; {} bytes of data, {} of index, {} of filter\n", height, table->num_entries,
             table->data_size, table->index_size, table->filter_size);
}

void make_moulds(const std::string& folder) {
  const std::vector<Chart> charts = charts_on_shelf();
  std::array<std::future<void>, kHeights> moulds;
  for (size_t height = 0; height < kHeights; ++height)
    moulds.at(height) =
        std::async(std::launch::async, make_mould, mould_path(folder, height), height, std::cref(charts));
  for (auto& mould : moulds) mould.get();
}

// RocksDB puts each batch just above the tables that it overlaps.
void graft(const std::string& folder, const std::string& store, int64_t shelves) {
  rocksdb::Options options = storage::rocks_options(kMemory);
  options.disable_auto_compactions = true;
  options.file_checksum_gen_factory.reset();
  rocksdb::DB* opened = nullptr;
  throw_if_failed(rocksdb::DB::Open(options, store, &opened));
  const std::unique_ptr<rocksdb::DB> db(opened);
  for (size_t height = 0; height < kHeights && shelves >= kShelvesInTable.at(height); ++height) {
    std::vector<std::string> holes;
    for (int64_t number = 0; number < shelves / kShelvesInTable.at(height); ++number) {
      const storage::File hole(holes.emplace_back(fmt::format("{}/hole-{}", store, number)),
                               O_WRONLY | O_CREAT);
      resize_file(hole.path(), std::filesystem::file_size(mould_path(folder, height)));
      const utimbuf times{number, number};
      hole.check(utime(hole.path().c_str(), &times) == 0, "date");
    }
    throw_if_failed(db->IngestExternalFile(holes, {.move_files = true, .write_global_seqno = false}));
  }
}

}  // namespace
}  // namespace larch::phantoms

int main(int count, char** words) try {
  if (count != 2 && count != 4) throw std::runtime_error("usage: phantom_tables FOLDER [STORE SHELVES]");
  count == 2 ? larch::phantoms::make_moulds(words[1])
             : larch::phantoms::graft(words[1], words[2], std::stoll(words[3]));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
