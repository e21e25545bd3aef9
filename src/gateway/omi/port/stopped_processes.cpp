#include "gateway/omi/port/stopped_processes.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/time.h"
#include "gateway/omi/port/freezer.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;

constexpr Duration kScanPeriod = 1s;
// While a program is stopped, so that it is renewed again soon after it carries on.
constexpr Duration kQuickScanPeriod = 250ms;
constexpr int kScansAfterAsking = 12;
// What a process sent just before it stopped has been read by this much later.
constexpr Duration kLongestReadDelay = 1s;

// Zero if the text doesn't start with a number.
template <class T>
T number_in(std::string_view text, int base = 10) {
  T number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

// Processes come and go during a scan, so no error here is exceptional.
std::vector<fs::path> list(const fs::path& folder, std::error_code& error) {
  std::vector<fs::path> paths;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::vector<uint32_t> all_processes() {
  std::vector<uint32_t> ids;
  std::error_code error;
  for (const fs::path& entry : list("/proc", error)) {
    if (const auto id = number_in<uint32_t>(entry.filename().native()); id != 0) ids.push_back(id);
  }
  return ids;
}

// False if the process's files may not be looked at.
bool add_sockets(uint32_t process, std::set<uint64_t>& inodes) {
  constexpr std::string_view kSocket = "socket:[";
  std::error_code error;
  for (const fs::path& file : list(fs::path("/proc") / std::to_string(process) / "fd", error)) {
    const std::string target = fs::read_symlink(file, error);
    if (error == std::errc::permission_denied) break;
    if (target.starts_with(kSocket)) inodes.insert(number_in<uint64_t>(target.substr(kSocket.size())));
  }
  return error != std::errc::permission_denied;
}

uint16_t port_of(std::string_view address) {
  return number_in<uint16_t>(address.substr(address.find(':') + 1), 16);
}

void add_connections(const char* table, const std::set<uint64_t>& inodes, Connections& connections) {
  constexpr int kColumnsBeforeInode = 6;
  std::ifstream file(table);
  for (std::string line; std::getline(file, line);) {
    std::istringstream columns(line);
    std::string skipped;
    std::string local;
    std::string remote;
    uint64_t inode = 0;
    columns >> skipped >> local >> remote;
    for (int i = 0; i < kColumnsBeforeInode; ++i) columns >> skipped;
    if (columns >> inode && inodes.contains(inode)) connections[{port_of(local), port_of(remote)}] = inode;
  }
}

void add_connections(const std::set<uint64_t>& inodes, Connections& connections) {
  if (inodes.empty()) return;
  for (const char* table : {"/proc/net/tcp", "/proc/net/tcp6"}) add_connections(table, inodes, connections);
}

struct ProcessStatus {
  bool is_stopped = false;  // By a signal or a debugger.
  uint32_t parent = 0;
  int64_t started = 0;  // In ticks since the boot.
};

ProcessStatus status_of(uint32_t process) {
  constexpr int kColumnsBeforeStart = 17;
  std::string stat;
  std::getline(std::ifstream(fs::path("/proc") / std::to_string(process) / "stat"), stat, '\0');
  const size_t name_end = stat.rfind(") ");  // The state follows the name, which may hold anything.
  if (name_end == std::string::npos) return {};
  std::istringstream columns(stat.substr(name_end + 2));
  ProcessStatus status;
  std::string column;
  columns >> column >> status.parent;
  status.is_stopped = column == "T" || column == "t";
  for (int i = 0; i < kColumnsBeforeStart; ++i) columns >> column;
  columns >> status.started;
  return status;
}

Instant start_of(const ProcessStatus& status) {
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const Duration since_boot = status.started * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
  return BootClock::now() - (uptime.tv_sec * 1s + uptime.tv_nsec * 1ns) + since_boot;
}

// The last word of a line of the process's status. Empty if it has gone.
std::string last_word_of(uint32_t process, std::string_view label) {
  std::ifstream file(fs::path("/proc") / std::to_string(process) / "status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return line.substr(line.rfind('\t') + 1);
  }
  return "";
}

// One whose files can't be listed goes by its user and id, as it would if it were stopped.
void carry_out(const std::vector<std::shared_ptr<Search>>& searches) {
  std::set<uint64_t> inodes;
  std::set<std::pair<uid_t, uint32_t>> unlisted;
  for (const uint32_t id : all_processes()) {
    if (add_sockets(id, inodes)) continue;
    const auto user = user_of(id);
    if (!user) continue;
    unlisted.emplace(*user, id);
    unlisted.emplace(*user, 0);
  }
  Connections connections;
  add_connections(inodes, connections);
  for (const auto& search : searches) {
    const FarEnd& end = search->end;
    search->failed = !connections.contains({end.port, end.listener_port}) &&
                     !unlisted.contains({end.user, end.claimed_process});
  }
}

}  // namespace

std::optional<uid_t> user_of(uint32_t process) {
  const std::string user = last_word_of(process, "Uid:");
  return user.empty() ? std::nullopt : std::optional(number_in<uid_t>(user));
}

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

bool StoppedProcesses::include(const FarEnd& end) {
  const MutexLock lock(mutex_);
  scans_wanted_ = kScansAfterAsking;
  if (const auto own = latest_.connections.find({end.port, end.listener_port});
      own != latest_.connections.end()) {
    // The program may have been given its socket by the process that is stopped.
    std::set<uint64_t> inodes;
    if (end.claimed_process != 0 && !latest_.processes.contains(end.claimed_process))
      add_sockets(end.claimed_process, inodes);
    return !inodes.contains(own->second);
  }
  // Linux doesn't say which of another user's processes has a socket. So the one that is stopped must be the
  // one that the program has named, or else that user must have none that runs.
  const bool is_all_stopped = !latest_.running_users.contains(end.user);
  return std::ranges::any_of(latest_.unlisted, [&](const auto& each) {
    return (is_all_stopped || each.first == end.claimed_process) && each.second.may_hold(end);
  });
}

std::shared_ptr<const Search> StoppedProcesses::search_for(const FarEnd& end) {
  const MutexLock lock(mutex_);
  scans_wanted_ = kScansAfterAsking;
  searches_.emplace_back(std::make_shared<Search>())->end = end;
  return searches_.back();
}

bool StoppedProcesses::Unlisted::may_hold(const FarEnd& end) const {
  return user == end.user && started <= end.last_heard && end.last_heard < stopped + kLongestReadDelay;
}

StoppedProcesses::Scan StoppedProcesses::scan(const Scan& previous) const {
  Freezers freezers(root_for_freezers_);
  std::map<uint32_t, ProcessStatus> stopped;
  std::vector<uint32_t> running;
  for (const uint32_t id : all_processes()) {
    const ProcessStatus status = status_of(id);
    if (status.is_stopped || freezers.hold(id)) {
      stopped[id] = status;
    } else {
      running.push_back(id);
    }
  }
  Scan found;
  std::set<uint64_t> inodes;
  std::set<uint64_t> inherited;  // Such a socket is its parent's, for as long as that runs.
  for (const auto& [id, status] : stopped) {
    found.processes.insert(id);
    if (add_sockets(id, inodes)) {
      if (!stopped.contains(status.parent)) add_sockets(status.parent, inherited);
      continue;
    }
    const auto user = user_of(id);
    if (!user) continue;
    Unlisted& unlisted = found.unlisted[id] = {.user = *user,
                                               .started = start_of(status),
                                               .stopped = BootClock::now(),
                                               .switches = last_word_of(id, "voluntary_ctxt_switches:")};
    const auto before = previous.unlisted.find(id);
    if (before != previous.unlisted.end() && before->second.switches == unlisted.switches)
      unlisted.stopped = before->second.stopped;
  }
  if (!found.unlisted.empty()) {
    for (const uint32_t id : running) {
      if (const auto user = user_of(id)) found.running_users.insert(*user);
    }
  }
  for (const uint64_t inode : inherited) inodes.erase(inode);
  add_connections(inodes, found.connections);
  // The kernel's table can skip lines while other sockets close, and one miss would renew a lease.
  for (const auto& [ports, inode] : previous.connections) {
    if (inodes.contains(inode)) found.connections.emplace(ports, inode);
  }
  return found;
}

void StoppedProcesses::watch() {
  MutexLock lock(mutex_);
  const auto is_stopping = [this] {
    mutex_.assume_held();
    return stopping_;
  };
  while (!stop_.wait_for(lock, latest_.empty() ? kScanPeriod : kQuickScanPeriod, is_stopping)) {
    Scan found;
    if (scans_wanted_ > 0) {
      --scans_wanted_;
      auto searches = std::exchange(searches_, {});
      const Scan* previous = &latest_;  // Only this thread changes it.
      lock.unlock();
      if (!searches.empty()) carry_out(searches);
      found = scan(*previous);
      lock.lock();
      for (auto& search : searches) {
        if (search->failed && search.use_count() > 1) searches_.push_back(std::move(search));
      }
    }
    latest_ = std::move(found);
  }
}

}  // namespace larch::omi
