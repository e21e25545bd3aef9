#include "bulk/workshop.h"

#include <fcntl.h>

#include <set>

#include "base/codec.h"
#include "base/log.h"
#include "storage/files/checksum.h"
#include "storage/files/sealed.h"

namespace larch::bulk {
namespace fs = std::filesystem;
namespace {

constexpr uint64_t kMostSamples = 1 << 18;
constexpr uint64_t kMostSamplesInTable = 256;
constexpr uint64_t kBytesAssumedInPipe = uint64_t{1} << 40;
constexpr int kWorkPerSave = 20;  // In time.

}  // namespace

Workshop::Workshop(storage::Path folder, std::span<const Input> inputs, const Options& options)
    : shape_{std::move(folder), options.table_bytes}, between_saves_(options.between_saves) {
  uint64_t bytes = std::ranges::all_of(inputs, [](const Input& input) { return input.bytes.has_value(); })
                       ? 0
                       : kBytesAssumedInPipe;
  for (const Input& input : inputs) bytes += input.bytes.value_or(0);
  shape_.bytes_per_sample = std::max(bytes / kMostSamples, options.table_bytes / kMostSamplesInTable);

  storage::make_folder(shape_.folder);
  try {
    if (exists(record())) resume(inputs);
  } catch (const storage::Damaged& damage) {
    log::warning("{}, so the load starts again", damage.what());
    stock_ = {};
  }
  for (size_t at = stock_.files.size(); at < inputs.size(); ++at)
    stock_.files.push_back({inputs[at].version});
  sweep();
  save();
}

void Workshop::resume(std::span<const Input> inputs) {
  stock_ = codec::decode<Stock>(storage::read_sealed(record()));
  const auto [recorded, given] =
      std::ranges::mismatch(stock_.files, inputs, {}, &Stock::File::version, &Input::version);
  if (recorded == stock_.files.end() && given == inputs.end()) {
    log::info("resuming the load that was interrupted");
  } else if (stock_.merging || given == inputs.begin()) {
    log::info("the files or options have changed since the load that was interrupted, so it starts again");
    stock_ = {};
  } else {
    log::info("resuming the load that was interrupted, but only its first {} files are unchanged",
              given - inputs.begin());
    stock_.files.erase(recorded, stock_.files.end());
  }
  for (const Table* table : needed_tables()) {
    if (storage::size_of_file(path_of(*table)) != table->bytes)
      throw storage::Damaged(path_of(*table).string() + " is missing or cut short");
    // It may go into the backup unread.
    if (storage::Checksum::of(storage::File(path_of(*table), O_RDONLY)) != table->checksum)
      throw storage::Damaged(path_of(*table).string() + " fails its checksum");
  }
}

std::vector<const Table*> Workshop::needed_tables() const {
  std::vector<const Table*> tables;
  const auto add = [&](const Series& series, std::string_view from = {}) {
    for (const Table& table : series) {
      if (table.last >= from) tables.push_back(&table);
    }
  };
  for (const Stock::File& file : stock_.files) std::ranges::for_each(file.series, add);
  if (const auto& merging = stock_.merging) {
    std::ranges::for_each(merging->merged, add);
    add(merging->output);
    for (size_t at = 0; at < merging->waiting.size(); ++at)
      add(merging->waiting[at], at < merging->group ? merging->reached : std::string());
  }
  return tables;
}

void Workshop::sweep() const {
  std::set<storage::Path> unneeded(fs::directory_iterator(shape_.folder), fs::directory_iterator{});
  unneeded.erase(record());
  for (const Table* table : needed_tables()) unneeded.erase(path_of(*table));
  for (const std::string& name : retired_) unneeded.erase(shape_.folder / name);
  for (const storage::Path& path : unneeded) fs::remove_all(path);
}

void Workshop::save() {
  const Instant began = BootClock::now();
  const std::string bytes = codec::encode(stock_);
  const Duration took = BootClock::now() - began;
  storage::sync_folder(shape_.folder);
  storage::write_sealed(record(), bytes);
  for (; !retired_.empty(); retired_.pop_back()) fs::remove(shape_.folder / retired_.back());
  next_save_ = BootClock::now() + between_saves_ + kWorkPerSave * took;
}

void Workshop::save_if_due() {
  if (BootClock::now() >= next_save_) save();
}

void Workshop::save_if_possible() try {
  sweep();
  save();
} catch (const std::exception& error) {
  log::warning("the last moments' work will be done again: {}", error.what());
}

}  // namespace larch::bulk
