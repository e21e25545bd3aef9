#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <utility>

#include "gateway/common/processes.h"

namespace larch::gateway {

// The far end of a loopback connection.
struct FarEnd {
  uint16_t port = 0;
  uint16_t listener_port = 0;
  uint32_t claimed_process = 0;  // Zero, unless the program says that it runs on this machine.
};

struct ProcessStatus {
  std::string program;
  Activity activity = Activity::idle;
  std::string started;  // Tells it from others with its id. Empty if there is no such process.
};
ProcessStatus status_of(uint32_t process);

// Watches /proc for processes stopped by a signal or a debugger, on a thread of its own so that no request
// waits for a scan. It scans every second, and only while somebody asks.
class StoppedProcesses {
 public:
  StoppedProcesses();
  ~StoppedProcesses();

  // As of the last scan. A claimed process id is believed only where the process's files can't be listed.
  bool include(const FarEnd& end);

 private:
  struct Scan {
    std::set<std::pair<uint16_t, uint16_t>> connections;  // Own port, then the other end's.
    std::set<uint32_t> unlisted;

    bool empty() const { return connections.empty() && unlisted.empty(); }
  };
  static Scan scan();
  void watch();

  std::mutex mutex_;  // Guards the three fields below.
  Scan latest_;
  int scans_wanted_ = 0;
  bool stopping_ = false;
  std::condition_variable stop_;
  std::thread thread_;
};

}  // namespace larch::gateway
