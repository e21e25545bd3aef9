#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/async_client.h"

namespace larch::gateway {

// A busy process is running, or wants a core or the disk. A stopped one is held by a signal or a debugger.
enum class Activity : uint8_t { idle, busy, stopped };

// What the connections from one process know in common. GT.M opens one for each region.
struct Process {
  // Set for good once any of its sessions has expired, or it has lost a connection that held locks.
  // It may believe that it still has them, so it must not go on through another region or a new connection.
  bool expired = false;
  bool may_have_stray_timer = false;          // Of a LOCK that raised an error.
  std::vector<const AsyncSession*> sessions;  // One for each connection.
};

// The processes that are connected, and the latest that left expired, since GT.M reconnects by itself.
// An empty file for each region that a process may hold locks in tells the agent's next start.
class Processes {
 public:
  using Name = uint64_t;  // Of a process or a region: a hash.
  static constexpr size_t kMaxDeparted = 16384;

  explicit Processes(std::filesystem::path notes);

  std::shared_ptr<Process> find_or_add(Name name);
  void note_opening(Name name, Name region);
  // In pairs, from each connection.
  void note_locking(Name name, Name region);
  void note_unlocked(Name name, Name region);
  // After one of its connections has closed.
  void release(Name name);

 private:
  struct Entry {
    std::shared_ptr<Process> process = std::make_shared<Process>();
    std::multiset<Name> locked_regions;
    bool from_earlier_start = false;
  };

  std::filesystem::path note_of(Name name, Name region) const;
  void erase_notes(Name name);
  void forget(Name name);

  const std::filesystem::path notes_;
  std::map<Name, Entry> known_;
  std::deque<Name> departed_;  // Oldest first.
  bool has_complained_ = false;
};

}  // namespace larch::gateway
