#include "gateway/omi/port/stopped_processes.h"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/time.h"
#include "gateway/omi/port/freezer.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;

constexpr Duration kScanPeriod = 1s;
// While a program is stopped, so that it is renewed again soon after it carries on.
constexpr Duration kQuickScanPeriod = 250ms;
constexpr Duration kQuickScansFor = 3s;

}  // namespace

StoppedProcesses::StoppedProcesses(fs::path root_for_freezers)
    : root_for_freezers_(std::move(root_for_freezers)), thread_([this] { watch(); }) {}

StoppedProcesses::~StoppedProcesses() {
  {
    const MutexLock lock(mutex_);
    stopping_ = true;
  }
  stop_.notify_one();
  thread_.join();
}

std::span<const Suspect* const> StoppedProcesses::Scan::holders_of(const FarEnd& end) const {
  const auto found = inodes.find({end.port, end.listener_port});
  if (found == inodes.end()) return {};
  return holders.at(found->second);
}

// The program may have changed its user since it connected.
StoppedProcesses::Suspects StoppedProcesses::Scan::hidden_of(const FarEnd& end) const {
  const auto found = hidden.find(end.user);
  Suspects suspects = found != hidden.end() ? found->second : Suspects();
  if (const auto named = processes.find(end.claimed_process);
      named != processes.end() && named->second.suspect.is_stopped())
    suspects.push_back(&named->second.suspect);
  for (const uint32_t id : end.readers.ids) {
    const auto reader = processes.find(id);
    if (reader != processes.end() && reader->second.user != end.user && hidden.contains(reader->second.user))
      suspects.push_back(&reader->second.suspect);
  }
  return suspects;
}

// It has died, though a child or its parent may keep the socket open.
bool StoppedProcesses::Scan::lacks_named(const FarEnd& end) const {
  return !end.readers.is_hearsay && began > end.readers.as_of &&
         std::ranges::count(end.readers.ids, end.claimed_process) > 0 &&
         !processes.contains(end.claimed_process);
}

Liveness StoppedProcesses::liveness_of(const FarEnd& end) {
  const MutexLock lock(mutex_);
  listener_ports_.insert(end.listener_port);
  if (latest_.lacks_named(end)) return Liveness::unknown;
  const auto holders = latest_.holders_of(end);
  const auto hidden = latest_.hidden_of(end);
  if (std::ranges::none_of(holders, &Suspect::is_stopped) &&
      std::ranges::none_of(hidden, &Suspect::is_stopped))
    return Liveness::runs;
  const Liveness liveness = judge(holders, hidden, end.claimed_process, end.last_request, end.readers);
  if (liveness != Liveness::runs) last_doubt_ = BootClock::now();
  return liveness;
}

std::shared_ptr<const Search> StoppedProcesses::search_for(const FarEnd& end) {
  const MutexLock lock(mutex_);
  searches_.emplace_back(std::make_shared<Search>())->end = end;
  return searches_.back();
}

StoppedProcesses::Scan StoppedProcesses::scan(const Scan& previous, const std::set<uint16_t>& ports,
                                              bool searches) const {
  Freezers freezers(root_for_freezers_);
  Scan found{.began = BootClock::now()};
  bool needs_files = searches;
  std::set<uint64_t> inodes;
  for (const uint32_t id : proc::all_processes()) {
    const Instant began = BootClock::now();
    const std::optional<proc::ProcessStatus> status = proc::status_of(id);
    const std::optional<proc::Origin> origin = proc::origin_of(id);
    if (!origin || !status) continue;
    const uint32_t thread = status->thread;
    const bool is_stopped = status->is_stopped || freezers.hold(thread);
    const auto known = previous.processes.find(id);
    const bool is_known = known != previous.processes.end() && known->second.started == origin->started;
    Suspect suspect = is_known ? known->second.suspect
                               : Suspect(id, status->inner_id, proc::time_of_tick(origin->started),
                                         proc::time_of_tick(origin->started + 1));
    // Whoever adopts an orphan is of another session.
    if (const auto parent = found.processes.find(origin->parent); !is_known && origin->parent != 1 &&
                                                                  parent != found.processes.end() &&
                                                                  parent->second.session == origin->session)
      suspect.descend_from(parent->second.suspect);
    Glance glance{.began = began,
                  .is_stopped = is_stopped,
                  .work = proc::work_of(id),
                  .open_files = proc::open_files_of(thread)};
    glance.ended = BootClock::now();
    suspect.on_glance(glance);
    found.processes.emplace(
        id, Process{status->user, thread, origin->session, origin->started, std::move(suspect)});
    needs_files |= is_stopped && !proc::add_sockets(thread, inodes);
  }
  const auto is_ours = [&](const auto& connection) { return ports.contains(connection.first.second); };
  if (!needs_files && std::ranges::none_of(proc::connections_of(inodes, previous.inodes), is_ours))
    return found;

  inodes.clear();
  for (const auto& [id, process] : found.processes) {
    std::set<uint64_t> own;
    if (!proc::add_sockets(process.thread, own)) found.hidden[process.user].push_back(&process.suspect);
    for (const uint64_t inode : own) found.holders[inode].push_back(&process.suspect);
    inodes.merge(own);
  }
  found.inodes = proc::connections_of(inodes, previous.inodes);
  return found;
}

void StoppedProcesses::watch() {
  MutexLock lock(mutex_);
  const auto is_stopping = [this] {
    mutex_.assume_held();
    return stopping_;
  };
  while (!stop_.wait_for(
      lock, BootClock::now() < last_doubt_ + kQuickScansFor ? kQuickScanPeriod : kScanPeriod, is_stopping)) {
    auto searches = std::exchange(searches_, {});
    const auto ports = listener_ports_;
    const Scan* previous = &latest_;  // Only this thread changes it.
    lock.unlock();
    Scan found = scan(*previous, ports, !searches.empty());
    lock.lock();
    for (auto& search : searches) {
      const FarEnd& end = search->end;
      const auto is_sender = [&](const Suspect* each) { return each->may_have_sent(end.last_request); };
      search->failed = found.holders_of(end).empty() && std::ranges::none_of(found.hidden_of(end), is_sender);
      if (search->failed && search.use_count() > 1) searches_.push_back(std::move(search));
    }
    latest_ = std::move(found);
  }
}

}  // namespace larch::omi
