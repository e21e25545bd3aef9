#include "gateway/omi/port/stopped_processes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include "base/time.h"
#include "gateway/omi/port/freezer.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;
using Connections = std::map<Ports, uint64_t>;

constexpr Duration kScanPeriod = 1s;
// While a program is stopped, so that it is renewed again soon after it carries on.
constexpr Duration kQuickScanPeriod = 250ms;
constexpr Duration kQuickScansFor = 3s;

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

Connections connections_of(const std::set<uint64_t>& inodes, const Connections& previous) {
  Connections connections;
  if (inodes.empty()) return connections;
  for (const char* table : {"/proc/net/tcp", "/proc/net/tcp6"}) add_connections(table, inodes, connections);
  // The kernel's table can skip lines while other sockets close, and one miss would renew a lease.
  for (const auto& [ports, inode] : previous) {
    if (inodes.contains(inode)) connections.emplace(ports, inode);
  }
  return connections;
}

std::string text_of(uint32_t process, const char* file) {
  std::string text;
  std::getline(std::ifstream(fs::path("/proc") / std::to_string(process) / file), text, '\0');
  return text;
}

struct Origin {
  uint32_t parent = 0;
  uint32_t session = 0;
  int64_t started = 0;  // In ticks since the boot.
};

// Nothing if it has gone.
std::optional<Origin> origin_of(uint32_t process) {
  constexpr int kColumnsBeforeStart = 15;
  const std::string stat = text_of(process, "stat");
  std::istringstream columns(stat.substr(stat.rfind(')') + 1));  // Its name may hold anything.
  std::string column;
  Origin origin;
  columns >> column >> origin.parent >> column >> origin.session;
  for (int i = 0; i < kColumnsBeforeStart; ++i) columns >> column;
  return columns >> origin.started ? std::optional(origin) : std::nullopt;
}

// Zero if there is none.
uint32_t later_thread_of(uint32_t process) {
  std::error_code gone;
  for (const fs::path& task : list(fs::path("/proc") / std::to_string(process) / "task", gone)) {
    if (const auto id = number_in<uint32_t>(task.filename().native()); id != process) return id;
  }
  return 0;
}

Instant time_of_tick(int64_t ticks) {
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const Duration since_boot = ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
  return BootClock::now() - (uptime.tv_sec * 1s + uptime.tv_nsec * 1ns) + since_boot;
}

// The last word of a line of a process's status.
std::string_view word_of(std::string_view status, const std::string& label) {
  const size_t start = status.find("\n" + label + ":");
  if (start == std::string_view::npos) return {};
  const std::string_view line = status.substr(0, status.find('\n', start + 1));
  return line.substr(line.rfind('\t') + 1);
}

Duration work_of(uint32_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(static_cast<pid_t>(process), &clock) == 0) ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Since Linux 6.2, anybody may know this.
size_t open_files_of(uint32_t process) {
  struct stat folder {};
  ::stat((fs::path("/proc") / std::to_string(process) / "fd").c_str(), &folder);
  return static_cast<size_t>(folder.st_size);
}

}  // namespace

uint32_t newest_process() {
  static const int kFile = ::open("/proc/loadavg", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> bytes{};
  const std::string_view text(bytes.data(),
                              std::max<ssize_t>(::pread(kFile, bytes.data(), bytes.size(), 0), 0));
  return number_in<uint32_t>(text.substr(text.rfind(' ') + 1));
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

std::span<const Suspect* const> StoppedProcesses::Scan::holders_of(const FarEnd& end) const {
  const auto found = inodes.find({end.port, end.listener_port});
  if (found == inodes.end()) return {};
  return holders.at(found->second);
}

// The one that is named may have changed its user since it connected.
StoppedProcesses::Suspects StoppedProcesses::Scan::hidden_of(const FarEnd& end) const {
  const auto found = hidden.find(end.user);
  Suspects suspects = found != hidden.end() ? found->second : Suspects();
  if (const auto named = processes.find(end.claimed_process);
      named != processes.end() && named->second.suspect.is_stopped())
    suspects.push_back(&named->second.suspect);
  return suspects;
}

Liveness StoppedProcesses::liveness_of(const FarEnd& end) {
  const MutexLock lock(mutex_);
  listener_ports_.insert(end.listener_port);
  const auto holders = latest_.holders_of(end);
  const auto hidden = latest_.hidden_of(end);
  if (std::ranges::none_of(holders, &Suspect::is_stopped) &&
      std::ranges::none_of(hidden, &Suspect::is_stopped))
    return Liveness::runs;
  const Liveness liveness = judge(holders, hidden, end.claimed_process, end.last_request);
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
  Scan found;
  bool needs_files = searches;
  std::set<uint64_t> inodes;
  for (const uint32_t id : all_processes()) {
    const Instant began = BootClock::now();
    const std::string status = text_of(id, "status");
    const uint32_t thread = word_of(status, "State").starts_with('Z') ? later_thread_of(id) : id;
    const std::string state(word_of(thread == id ? status : text_of(thread, "status"), "State").substr(0, 1));
    const std::optional<Origin> origin = origin_of(id);
    if (!origin || state.empty()) continue;
    const bool is_stopped = state == "T" || state == "t" || freezers.hold(thread);
    const auto user = number_in<uid_t>(word_of(status, "Uid"));
    const auto inner_id = number_in<uint32_t>(word_of(status, "NSpid"));
    const auto known = previous.processes.find(id);
    const bool is_known = known != previous.processes.end() && known->second.started == origin->started;
    Suspect suspect = is_known ? known->second.suspect
                               : Suspect(id, inner_id != 0 ? inner_id : id, time_of_tick(origin->started),
                                         time_of_tick(origin->started + 1));
    // Whoever adopts an orphan is of another session.
    if (const auto parent = found.processes.find(origin->parent); !is_known && origin->parent != 1 &&
                                                                  parent != found.processes.end() &&
                                                                  parent->second.session == origin->session)
      suspect.descend_from(parent->second.suspect);
    Glance glance{
        .began = began, .is_stopped = is_stopped, .work = work_of(id), .open_files = open_files_of(thread)};
    glance.ended = BootClock::now();
    suspect.on_glance(glance);
    found.processes.emplace(id, Process{user, thread, origin->session, origin->started, std::move(suspect)});
    needs_files |= is_stopped && !add_sockets(thread, inodes);
  }
  const auto is_ours = [&](const auto& connection) { return ports.contains(connection.first.second); };
  if (!needs_files && std::ranges::none_of(connections_of(inodes, previous.inodes), is_ours)) return found;

  inodes.clear();
  for (const auto& [id, process] : found.processes) {
    std::set<uint64_t> own;
    if (!add_sockets(process.thread, own)) found.hidden[process.user].push_back(&process.suspect);
    for (const uint64_t inode : own) found.holders[inode].push_back(&process.suspect);
    inodes.merge(own);
  }
  found.inodes = connections_of(inodes, previous.inodes);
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
