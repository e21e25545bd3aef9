#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/threads/mutex.h"
#include "base/time.h"

namespace larch::omi {

// The far end of a loopback connection.
struct FarEnd {
  uint16_t port = 0;
  uint16_t listener_port = 0;
  uid_t user = 0;
  uint32_t claimed_process = 0;  // The program's own word on its id, or zero.
  Instant last_heard;
};

// From a socket's own port and the other end's, to its inode.
using Connections = std::map<std::pair<uint16_t, uint16_t>, uint64_t>;

// For the process at a far end, stopped or not.
struct Search {
  FarEnd end;
  std::atomic<bool> failed = false;  // So far. It goes on, since /proc changes while it is read.
};

std::optional<uid_t> user_of(uint32_t process);

// Watches /proc for processes stopped by a signal, a debugger or a freezer, on a thread of its own so that no
// request waits for a scan. It scans every second, and only while somebody asks.
class StoppedProcesses {
 public:
  explicit StoppedProcesses(std::filesystem::path root_for_freezers = "/");
  ~StoppedProcesses();

  // Whether the last scan shows that the program there is stopped. If it can't show that, the answer is no.
  bool include(const FarEnd& end);
  // It is made with each scan, until it succeeds or is dropped.
  std::shared_ptr<const Search> search_for(const FarEnd& end);

 private:
  // A stopped process whose files can't be listed, as is so of another user's.
  struct Unlisted {
    uid_t user = 0;
    Instant started;
    Instant stopped;       // When it was first seen so.
    std::string switches;  // Its count of waits, which changes if it runs between scans.

    bool may_hold(const FarEnd& end) const;
  };
  struct Scan {
    std::set<uint32_t> processes;
    Connections connections;
    std::map<uint32_t, Unlisted> unlisted;
    std::set<uid_t> running_users;  // Known only if some process is unlisted.

    bool empty() const { return connections.empty() && unlisted.empty(); }
  };
  Scan scan(const Scan& previous) const;
  void watch();

  const std::filesystem::path root_for_freezers_;
  Mutex mutex_;
  std::vector<std::shared_ptr<Search>> searches_ ABSL_GUARDED_BY(mutex_);
  Scan latest_ ABSL_GUARDED_BY(mutex_);
  int scans_wanted_ ABSL_GUARDED_BY(mutex_) = 0;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable stop_;
  std::thread thread_;
};

}  // namespace larch::omi
