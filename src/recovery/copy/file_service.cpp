#include "recovery/copy/file_service.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "recovery/copy/listing.h"
#include "recovery/log/dating.h"
#include "recovery/log/log_piece.h"
#include "server/applier.h"
#include "storage/files/direct.h"
#include "storage/files/scan_pace.h"
#include "storage/scrub/parity.h"

namespace larch::recovery {

using storage::Path;

namespace {

constexpr Duration kSpacePeriod = 250ms;
constexpr Duration kLongestPerTable = 2ms;  // To link it and list it.

// A copy takes whole files, so damage in one has shaped no answer, and need not stop the server.
void refuse_if_damaged(const std::function<void()>& check) {
  try {
    check();
  } catch (const storage::Damaged& damage) {
    throw Error(Status::unavailable, fmt::format("this server's store is damaged: {}", damage.what()));
  }
}

// A checkpoint's tables are links to the store's, so the store mends them, or notes its flaw.
storage::Checkpoint describe_and_mend(const Path& folder, storage::RocksStore& store) {
  for (std::set<std::optional<std::string>> checked;;) {
    try {
      return storage::describe_checkpoint(folder, storage::OnDiskError::fail);
    } catch (const std::runtime_error& error) {
      const std::optional<std::string> name = storage::table_named_in(error.what());
      // The store is sound, so a compaction has replaced that table since.
      if (!checked.insert(name).second) throw Error(Status::retry, error.what());
      if (!name && dynamic_cast<const storage::Damaged*>(&error) != nullptr) store.check_tables({});
      for (const storage::CheckpointFile& table : store.tables()) {
        if (table.name == name) store.check_table(table, [](uint64_t /*bytes*/) {});
      }
    }
  }
}

}  // namespace

// A checkpoint on disk, which goes when its last reader does.
struct FileService::Offer {
  explicit Offer(Path path) : folder(std::move(path)) {}
  Offer(const Offer&) = delete;
  Offer& operator=(const Offer&) = delete;
  ~Offer() {
    std::error_code left_for_the_next_start;
    std::filesystem::remove_all(folder, left_for_the_next_start);
  }

  const storage::CheckpointFile& file(const std::string& name) const {
    const auto found = std::ranges::lower_bound(listing.files, name, {}, &storage::CheckpointFile::name);
    if (found != listing.files.end() && found->name == name) return *found;
    throw Error(Status::invalid, "the checkpoint has no such file");
  }

  std::string summary() const { return nlohmann::json{{"count", listing.files.size()}}.dump(); }

  std::string page(size_t from) const {
    const auto rest = std::span(listing.files).subspan(std::min(from, listing.files.size()));
    const auto files = rest.first(std::min(rest.size(), kFilesInPage));
    return nlohmann::json(Listing{listing.index, {files.begin(), files.end()}}).dump();
  }

  void mend(const storage::CheckpointFile& listed) const {
    const std::shared_ptr<storage::RocksStore> source = store.lock();
    if (source && listed.name.ends_with(".sst"))
      refuse_if_damaged([&] { source->check_table(listed, [](uint64_t /*bytes*/) {}); });
  }

  std::string read(const storage::CheckpointFile& listed, uint64_t offset, uint64_t size) const {
    storage::ScanPace::wait_after(size);  // Commits may be waiting for this disk.
    // Past the page cache, which holds what the server's own reads need.
    const storage::File opened = storage::open_direct(folder / listed.name, O_RDONLY);
    thread_local std::string buffer;
    try {
      return std::string(storage::read_direct(opened, offset, size, buffer));
    } catch (const std::system_error&) {
      mend(listed);
      return std::string(storage::read_direct(opened, offset, size, buffer));
    }
  }

  const Path folder;
  std::weak_ptr<storage::RocksStore> store;
  Listing listing;
  Instant last_use;
};

FileService::FileService(storage::DataFolder& folder, Duration idle_limit)
    : folder_(folder),
      idle_limit_(idle_limit),
      expirer_([this](const std::stop_token& stop) { expire(stop); }) {}

wire::AdminReply FileService::handle(const wire::AdminCall& call) {
  try {
    return {call.tag, Status::ok, answer(call)};
  } catch (const Error& refusal) {
    return {call.tag, refusal.status(), refusal.what()};
  } catch (const nlohmann::json::exception& error) {
    return {call.tag, Status::invalid, error.what()};
  } catch (const std::exception& error) {
    return {call.tag, Status::retry, error.what()};
  }
}

std::string FileService::answer(const wire::AdminCall& call) {
  const nlohmann::json arguments = nlohmann::json::parse(call.arguments);
  if (call.verb == "log_read") {
    return read_log({arguments.at("first")}, {arguments.at("last")},
                    std::clamp<uint64_t>(arguments.value("bytes", kMaxChunkBytes), 1, kMaxLogPieceBytes));
  }
  if (call.verb == "log_date") {
    state::WallTime last{};
    for (const consensus::Entry& entry : folder_.log().read({arguments.at("first")}, {arguments.at("last")}))
      last = runs_of(server::contents_of(entry), last).back().stamp.time;
    return codec::encode(last);
  }
  const uint64_t number = arguments.at("checkpoint");
  if (call.verb == "files_open") return open(number, Index{arguments.at("at_least")});
  if (call.verb == "files_close") {
    close(number);
    return "{}";
  }
  if (call.verb != "files_list" && call.verb != "files_read" && call.verb != "files_doubt")
    throw Error(Status::invalid, "unknown verb");

  const std::shared_ptr<const Offer> offer = find(number);
  if (!offer)
    throw Error(Status::view_lost,
                "the checkpoint has expired, or the server has restarted or run out of disk");
  if (call.verb == "files_list") return offer->page(arguments.at("from"));
  const storage::CheckpointFile& listed = offer->file(arguments.at("name"));
  if (call.verb == "files_doubt") {
    offer->mend(listed);
    return "{}";
  }
  const uint64_t offset = arguments.at("offset");
  const uint64_t size = arguments.at("size");
  if (size > kMaxChunkBytes || offset > listed.size) throw Error(Status::limit, "the chunk is out of bounds");
  return offer->read(listed, offset, size);
}

std::string FileService::read_log(Index first, Index last, uint64_t bytes) {
  std::vector<consensus::Entry> entries =
      folder_.log().read_with_kept(first, std::min(last, first + codec::kMaxElements / 2), bytes);
  if (entries.empty()) throw Error(Status::view_lost, "this server has dropped that part of its log");
  // The caller asks again from the last that has a payload, so it must get a later one.
  while (entries.back().index < last && (entries.size() == 1 || entries.back().payload.empty())) {
    std::vector<consensus::Entry> next =
        folder_.log().read_with_kept(entries.back().index + 1, entries.back().index + 1, bytes);
    if (next.empty()) break;
    entries.push_back(std::move(next.front()));
  }
  const bool has_more = entries.back().index < last;
  return codec::encode(LogPiece{std::move(entries), has_more});
}

std::string FileService::open(uint64_t number, Index at_least) {
  if (number != 0 && number == being_made_) {  // A large store's takes longer than a try waits.
    if (BootClock::now() < made_by_.load()) return "{}";
    throw Error(
        Status::retry,
        "its disk is taking too long to make a checkpoint, or its feed is still listing a large merge");
  }
  const MutexLock one_at_a_time(opening_);
  if (const auto repeated = find(number)) return repeated->summary();
  const std::shared_ptr<storage::RocksStore> store = folder_.store();
  made_by_ = BootClock::now() + idle_limit_ / 4 +
             kLongestPerTable * static_cast<int64_t>(store->counters().at("tables"));
  being_made_ = number;
  const absl::Cleanup done = [this] { being_made_ = 0; };
  const auto is_full = [&] {
    const MutexLock lock(mutex_);
    return offers_.size() >= kMaxCheckpoints;
  };
  if (is_full()) close_idle(idle_limit_ / 4);
  if (is_full()) throw Error(Status::retry, "too many copies of this server are in progress");
  const Index applied = store->bookmark().index;
  if (applied < std::max(at_least, Index{1})) throw Error(Status::retry, "this server has not caught up yet");

  storage::make_folder(folder_.checkpoints_folder());
  const auto offer = std::make_shared<Offer>(folder_.checkpoints_folder() / std::to_string(++made_));
  offer->store = store;
  storage::Checkpoint checkpoint;
  refuse_if_damaged([&] {
    store->check_manifest();
    store->checkpoint(offer->folder);
    checkpoint = describe_and_mend(offer->folder, *store);
  });
  if (checkpoint.bookmark.index < applied) throw Error(Status::retry, "the checkpoint is behind its store");
  std::ranges::sort(checkpoint.files, {}, &storage::CheckpointFile::name);
  offer->listing = {checkpoint.bookmark.index, std::move(checkpoint.files)};
  offer->last_use = BootClock::now();
  const MutexLock lock(mutex_);
  offers_[number] = offer;
  LARCH_CHECK(offers_.size() <= kMaxCheckpoints);
  return offer->summary();
}

std::shared_ptr<const FileService::Offer> FileService::find(uint64_t number) {
  const MutexLock lock(mutex_);
  const auto found = offers_.find(number);
  if (found == offers_.end()) return nullptr;
  found->second->last_use = BootClock::now();
  return found->second;
}

void FileService::close(uint64_t number) {
  MutexLock lock(mutex_);
  const auto deleted_without_the_lock = offers_.extract(number);
  lock.unlock();
}

void FileService::close_idle(Duration limit) {
  std::vector<uint64_t> idle;
  {
    const MutexLock lock(mutex_);
    for (const auto& [number, offer] : offers_) {
      if (BootClock::now() - offer->last_use > limit) idle.push_back(number);
    }
  }
  for (const uint64_t number : idle) close(number);
}

void FileService::expire(const std::stop_token& stop) {
  std::condition_variable_any stopped;
  while (!stop.stop_requested()) {
    {
      MutexLock lock(mutex_);
      stopped.wait_for(lock, stop, std::min(idle_limit_ / 4, kSpacePeriod), [] { return false; });
      if (offers_.empty()) continue;
    }
    close_idle(folder_.store()->checkpoints_eat_the_reserve() ? 0s : idle_limit_);
  }
}

}  // namespace larch::recovery
