#include "storage/borrowing.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <regex>

#include "base/check.h"
#include "base/file.h"
#include "storage/checkpoint/mending.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

constexpr int kMostTries = 8;

Path newest_store_in(const Path& folder) {
  const std::regex name("store-[0-9]+");
  Path newest;
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (std::regex_match(entry.path().filename().string(), name)) newest = std::max(newest, entry.path());
  }
  if (newest.empty()) throw Damaged("it has no store");
  return newest;
}

void link_tables(const Path& store, const Path& into) {
  for (const auto& table : fs::directory_iterator(store)) {
    if (table.path().extension() != ".sst") continue;
    std::error_code error;
    fs::create_hard_link(table, into / table.path().filename(), error);
    if (error && error != std::errc::file_exists && error != std::errc::no_such_file_or_directory) {
      throw std::runtime_error(fmt::format(
          "can't link to the tables in {}: {}. Run it as their owner, with a folder on the same file system",
          store.string(), error.message()));
    }
  }
}

// From that segment on. Returns the last one's number.
uint64_t copy_log(const Path& log, const Path& into, uint64_t first = 0) {
  uint64_t last = first;
  for (const auto& file : fs::directory_iterator(log)) {
    const std::optional<uint64_t> number = Segment::number_in(file);
    if (!number || *number < first) continue;
    fs::copy(file, into, fs::copy_options::overwrite_existing);
    last = std::max(last, *number);
  }
  return last;
}

// The log's start is taken before the store, and its end after, so that the store's entry lies between them.
Borrowed try_to_borrow(const Path& folder, const Path& scratch) {
  fs::remove_all(scratch);
  make_folder(scratch);
  for (const char* part : {"log", "seen", "store"}) make_folder(scratch / part);
  const uint64_t growing = copy_log(folder / "log", scratch / "log");

  // Some of these may still be growing, so they are only read, and those that the MANIFEST names go on.
  const Path store = newest_store_in(folder);
  const Path seen = scratch / "seen";
  link_tables(store, seen);
  fs::copy(store / "CURRENT", seen);
  const std::string current = read_file(seen / "CURRENT");
  fs::copy(store / current.substr(0, current.find('\n')), seen);
  link_tables(store, seen);

  copy_log(folder / "log", scratch / "log", growing);
  consensus::Recovered recovered;
  Borrowed borrowed{scratch / "store",
                    std::make_unique<Log>(scratch / "log", LogOptions(), nullptr, recovered)};
  cut_torn_manifest(seen, recovered.start.index, scratch / "trial");
  link_store(seen, borrowed.store);
  fs::remove_all(seen);

  const Index stored = position_of(describe_checkpoint(borrowed.store).bookmark).index;
  if (stored < recovered.start.index || (recovered.hard_state.known_bad && !stored))
    throw Damaged("it has no whole copy of the data, like an arbiter or a server that is being rebuilt");
  const consensus::EntryId noted = recovered.hard_state.committed;
  const std::vector<consensus::Entry> entry = borrowed.log->read(noted.index, noted.index);
  borrowed.committed =
      std::max(stored, !entry.empty() && entry.front().id() == noted ? noted.index : Index());
  borrowed.last = std::max(stored, recovered.last());
  if (recovered.deposits.last.escrow.term >= consensus::Listed::in(recovered, 0, {}).last.term)
    borrowed.deposits = std::move(recovered.deposits.kept);
  LARCH_CHECK(borrowed.committed <= borrowed.last);
  return borrowed;
}

}  // namespace

Borrowed borrow(const Path& folder, const Path& scratch) {
  // A running server may replace a file just as it is wanted, which looks like damage.
  for (int tries = 1;; ++tries) {
    try {
      return try_to_borrow(folder, scratch);
    } catch (const Damaged& damage) {
      if (tries == kMostTries)
        throw std::runtime_error(fmt::format("{} can't serve: {}", folder.string(), damage.what()));
    } catch (const fs::filesystem_error& error) {
      if (tries == kMostTries || error.code() != std::errc::no_such_file_or_directory) throw;
    }
  }
}

void link_store(const Path& store, const Path& into) {
  for (const CheckpointFile& file : describe_checkpoint(store, OnDiskError::fail).files) {
    if (file.name.ends_with(".sst")) {
      fs::create_hard_link(store / file.name, into / file.name);
    } else {
      fs::copy(store / file.name, into);
      File(into / file.name, O_RDONLY).sync();
    }
  }
  sync_folder(into);
}

}  // namespace larch::storage
