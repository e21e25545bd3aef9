#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/threads/mutex.h"
#include "base/time.h"
#include "gateway/omi/port/proc.h"
#include "gateway/omi/port/suspects.h"

namespace larch::omi {

// The far end of a loopback connection.
struct FarEnd {
  uint16_t port = 0;
  uint16_t listener_port = 0;
  uid_t user = 0;
  uint32_t claimed_process = 0;  // The program's own word on its id, or zero.
  LastRequest last_request;
  Readers readers{};
};

// For the process at a far end, stopped or not.
struct Search {
  FarEnd end;
  std::atomic<bool> failed = false;  // So far. It goes on, since /proc changes while it is read.
};

// Watches /proc for processes stopped by a signal, a debugger or a freezer, on a thread of its own so that no
// request waits for a scan. It scans every second, since who was at rest before a request matters too.
class StoppedProcesses {
 public:
  explicit StoppedProcesses(std::filesystem::path root_for_freezers = "/");
  ~StoppedProcesses();

  // Of the program there, by the last scan. It runs if no process that may be it is stopped.
  Liveness liveness_of(const FarEnd& end);
  // It is made with each scan, until it succeeds or is dropped.
  std::shared_ptr<const Search> search_for(const FarEnd& end);

 private:
  struct Process {
    uid_t user = 0;
    uint32_t thread = 0;  // One that lives, which its first may not.
    uint32_t session = 0;
    int64_t started = 0;  // In ticks since the boot. It tells a process from a later one of its id.
    Suspect suspect;
  };
  using Suspects = std::vector<const Suspect*>;
  struct Scan {
    Instant began;
    std::map<uint32_t, Process> processes;
    // These are known only while some process is stopped, or searched for.
    proc::Connections inodes;
    std::map<uint64_t, Suspects> holders;
    std::map<uid_t, Suspects> hidden;  // Their files can't be listed, as is so of another user's.

    std::span<const Suspect* const> holders_of(const FarEnd& end) const;
    bool lacks_named(const FarEnd& end) const;
    Suspects hidden_of(const FarEnd& end) const;
  };
  Scan scan(const Scan& previous, const std::set<uint16_t>& ports, bool searches) const;
  void watch();

  const std::filesystem::path root_for_freezers_;
  Mutex mutex_;
  std::vector<std::shared_ptr<Search>> searches_ ABSL_GUARDED_BY(mutex_);
  Scan latest_ ABSL_GUARDED_BY(mutex_);
  std::set<uint16_t> listener_ports_ ABSL_GUARDED_BY(mutex_);  // That have been asked about.
  Instant last_doubt_ ABSL_GUARDED_BY(mutex_);
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable stop_;
  std::thread thread_;
};

}  // namespace larch::omi
