#include "gateway/omi/port/proc.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace larch::omi::proc {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(uint32_t process) { return fs::path("/proc") / std::to_string(process); }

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

std::string text_of(uint32_t process, const fs::path& file) {
  std::string text;
  std::getline(std::ifstream(folder_of(process) / file), text, '\0');
  return text;
}

// The last word of a line of a process's status.
std::string_view word_of(std::string_view status, const std::string& label) {
  const size_t start = status.find("\n" + label + ":");
  if (start == std::string_view::npos) return {};
  const std::string_view line = status.substr(0, status.find('\n', start + 1));
  return line.substr(line.rfind('\t') + 1);
}

std::vector<uint32_t> ids_in(const fs::path& folder) {
  std::vector<uint32_t> ids;
  std::error_code gone;
  for (const fs::path& entry : list(folder, gone)) {
    if (const auto id = number_in<uint32_t>(entry.filename().native()); id != 0) ids.push_back(id);
  }
  return ids;
}

// Zero if there is none.
uint32_t later_thread_of(uint32_t process) {
  for (const uint32_t thread : ids_in(folder_of(process) / "task")) {
    if (thread != process) return thread;
  }
  return 0;
}

}  // namespace

std::vector<uint32_t> all_processes() { return ids_in("/proc"); }

bool add_sockets(uint32_t process, std::set<uint64_t>& inodes) {
  constexpr std::string_view kSocket = "socket:[";
  std::error_code error;
  for (const fs::path& file : list(folder_of(process) / "fd", error)) {
    const std::string target = fs::read_symlink(file, error);
    if (error == std::errc::permission_denied) break;
    if (target.starts_with(kSocket)) inodes.insert(number_in<uint64_t>(target.substr(kSocket.size())));
  }
  return error != std::errc::permission_denied;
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

Instant time_of_tick(int64_t ticks) {
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const Duration since_boot = ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
  return BootClock::now() - (uptime.tv_sec * 1s + uptime.tv_nsec * 1ns) + since_boot;
}

Duration work_of(uint32_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(static_cast<pid_t>(process), &clock) == 0) ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

size_t open_files_of(uint32_t process) {
  struct stat folder {};
  ::stat((folder_of(process) / "fd").c_str(), &folder);
  return static_cast<size_t>(folder.st_size);
}

uint32_t newest_process() {
  static const int kFile = ::open("/proc/loadavg", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> bytes{};
  const std::string_view text(bytes.data(),
                              std::max<ssize_t>(::pread(kFile, bytes.data(), bytes.size(), 0), 0));
  return number_in<uint32_t>(text.substr(text.rfind(' ') + 1));
}

std::optional<ProcessStatus> status_of(uint32_t process) {
  const std::string status = text_of(process, "status");
  const uint32_t thread = word_of(status, "State").starts_with('Z') ? later_thread_of(process) : process;
  const std::string state(
      word_of(thread == process ? status : text_of(thread, "status"), "State").substr(0, 1));
  if (state.empty()) return std::nullopt;
  const auto inner_id = number_in<uint32_t>(word_of(status, "NSpid"));
  return ProcessStatus{number_in<uid_t>(word_of(status, "Uid")), thread, inner_id != 0 ? inner_id : process,
                       state == "T" || state == "t"};
}

bool is_process(uint32_t id) { return number_in<uint32_t>(word_of(text_of(id, "status"), "Tgid")) == id; }

bool is_of_user(uint32_t process, uid_t user) {
  struct stat folder {};
  return ::stat(folder_of(process).c_str(), &folder) == 0 && folder.st_uid == user;
}

bool is_runnable(uint32_t process) {
  return std::ranges::any_of(ids_in(folder_of(process) / "task"), [&](uint32_t thread) {
    const std::string stat = text_of(process, fs::path("task") / std::to_string(thread) / "stat");
    return stat.substr(stat.rfind(')') + 1).starts_with(" R");
  });
}

}  // namespace larch::omi::proc
