#include <future>

#include "base/log.h"
#include "daemon/disk_host.h"
#include "daemon/machine_watch.h"
#include "recovery/lost_writes/overtaken_lists.h"
#include "storage/files/stop.h"

// For a server whose store is lost, too far behind, or of a history that the cluster has left.
namespace larch::server {
namespace {

constexpr size_t kPiecesWithApplier = 3;
constexpr size_t kFetchedBatchBytes = 256 << 10;
constexpr Duration kStopCheck = 100ms;
constexpr int kContradictionExitCode = 65;  // EX_DATAERR

// Gives `work` to another thread, through `submit`.
template <class Submit, class Work>
auto start_on(const Submit& submit, Work work) {
  const auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
  auto result = task->get_future();
  submit(Task([task] { (*task)(); }));
  return result;
}

// Throws std::runtime_error once it is stopped.
template <class Result>
Result await(std::future<Result> result, const std::stop_token& stop) {
  while (result.wait_for(kStopCheck) != std::future_status::ready) recovery::pause_until({}, stop);
  return result.get();
}

}  // namespace

void DiskHost::fetch_snapshot(const consensus::FetchSnapshot& fetch) {
  fetcher_ = std::jthread([this, fetch](const std::stop_token& stop) {
    adopt_thread({.name = "fetcher", .niceness = 5});
    try {
      recovery::Fetch attempt(folder_, fetch, tls_, fetch_memory_, stop);
      if (catch_up(attempt, stop)) return;
      attempt.copy_store([&] { return stop_applying(stop); });
      applier_.submit(Task([this] { install_snapshot(); }));
    } catch (const std::system_error& error) {
      storage::stop_on_disk_error(error.what());
    } catch (const std::exception& error) {
      log::warning("the rebuild of this server failed, and will be tried again: {}", error.what());
      loop_.post([this] { core_->on_snapshot_failed(BootClock::now()); });
    }
  });
}

// On the fetching thread. False if only a copy of another's store will do.
bool DiskHost::catch_up(recovery::Fetch& fetch, const std::stop_token& stop) {
  if (folder_.has_lost_store() || folder_.store()->is_flawed()) return false;
  const auto to_applier = [this](Task task) { applier_.submit(std::move(task)); };
  stop_applying(stop);
  const auto position = await(start_on(to_applier, [this] { return replica_->applier.position(); }), stop);
  if (!position.index) return false;

  std::deque<std::future<void>> applying;
  const auto apply = [&](Entries entries) {
    loop_.post([this, entries] { unwarmed_.insert(unwarmed_.end(), entries.begin(), entries.end()); });
    // An entry that throws must end the process, as it would have if Raft had brought it.
    applying.push_back(start_on(
        to_applier, [this, entries = std::move(entries)]() mutable noexcept { apply_fetched(entries); }));
    if (applying.size() < kPiecesWithApplier) return;
    await(std::move(applying.front()), stop);
    applying.pop_front();
  };
  try {
    const CatchUp::End end = fetch.catch_up({position.index, position.term}, apply);
    if (end == CatchUp::End::copy) return false;
    if (end == CatchUp::End::give_up) throw std::runtime_error("no other server gives its log");
  } catch (const std::exception&) {
    if (applying.empty()) throw;  // Else Raft must hear how far the store has come.
  }
  std::error_code left_for_the_next_copy;
  std::filesystem::remove_all(folder_.incoming_folder(), left_for_the_next_copy);
  applier_.submit(Task([this] { end_catching_up(); }));
  return true;
}

void DiskHost::apply_fetched(Entries& entries) {
  Entries batch;
  size_t bytes = 0;
  for (consensus::Entry& entry : entries) {
    bytes += weight_of(batch.emplace_back(std::move(entry)));
    if (bytes < kFetchedBatchBytes) continue;
    apply_now(std::exchange(batch, {}));
    bytes = 0;
  }
  if (!batch.empty()) apply_now(batch);
}

void DiskHost::end_catching_up() {
  while (!replica_->applier.flush()) std::this_thread::sleep_for(kStopCheck);
  loop_.post([this, resumed = resumed()] { core_->on_caught_up(BootClock::now(), resumed); });
}

Index DiskHost::stop_applying(const std::stop_token& stop) {
  const auto to_loop = [this](Task task) { loop_.post(std::move(task)); };
  return await(start_on(to_loop, [this] { return core_->stop_applying(); }), stop);
}

void DiskHost::install_snapshot() {
  storage::or_stop(folder_.store()->folder(), [this] { folder_.install_incoming(); });
  auto other = std::make_shared<Replica>(folder_.store(), *this);
  {
    const std::lock_guard lock(mutex_);
    replica_.swap(other);
  }
  keep_roster();
  recovery::correct_lists(folder_, replica_->applier.position().membership.epochs);
  loop_.post([this, resumed = resumed()] { core_->on_snapshot_installed(BootClock::now(), resumed); });
  discard(std::move(other));  // Deleting the old store takes a while.
}

void DiskHost::stop(const std::string& why) {
  log::error("stopping: {}", why);
  std::_Exit(kContradictionExitCode);
}

// An orderly stop would flush the store. As it is on disk, it may not have the lost writes, and so need no
// copy.
void DiskHost::give_up(const consensus::Parting& parting) {
  if (parting.is_removed && folder_.has_listed_for(parting)) return;
  folder_.note_parting(parting);
  start_again(
      fmt::format("a {} has lost this server's entries after {}", parting.cause(), parting.kept.value));
}

std::string DiskHost::reminder() {
  std::error_code unknown;
  while (!lost_writes_.empty() && !exists(lost_writes_.back(), unknown)) lost_writes_.pop_back();
  if (lost_writes_.empty()) return "";
  return fmt::format(
      "Enter the writes in {} again, and then move that file away. Other servers may list the same ones.",
      lost_writes_.back().string());
}

}  // namespace larch::server
