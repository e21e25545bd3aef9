#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "client/async_client.h"

namespace larch::gateway {

class SharedSession;

// A busy process is running, or wants a core or the disk. A stopped one is held by a signal or a debugger.
enum class Activity : uint8_t { idle, busy, stopped };

// What the connections from one process know in common. GT.M opens one for each region.
struct Process {
  // Set for good once any of its sessions has expired, or it has lost a connection that had something at
  // stake. It may believe that it still has its locks, and an unanswered update may yet apply over its later
  // ones. So it must not go on through another region or a new connection.
  bool expired = false;
  bool may_have_stray_timer = false;          // Of a LOCK that raised an error.
  Instant last_active;                        // When it last sent a request or awaited a reply.
  std::vector<const AsyncSession*> sessions;  // One for each connection.
  // By the user of its connections, and their word on when it started.
  std::map<std::pair<uid_t, uint64_t>, std::weak_ptr<SharedSession>> shared_sessions;
};

// The processes that are connected, and those that left expired and may still run, since GT.M reconnects by
// itself.
// An empty file for each process that has something at stake tells the agent's next start.
class Processes {
 public:
  using Name = uint64_t;  // A hash.
  static constexpr Name kNoFamily = 0;
  // One that this agent has seen in /proc. The id is zero for any other.
  struct Sighting {
    uint32_t id;
    uint64_t started;
  };

  explicit Processes(std::filesystem::path notes);

  // Processes of one `family` may be one process under several names, so a new one is refused if another is.
  std::shared_ptr<Process> find_or_add(Name name, Name family = kNoFamily, Sighting sighting = {});
  // In pairs, from each connection, unless the first returns false as the note can't be made.
  bool note_stake(Name name);
  void note_no_stake(Name name);
  // It knew that it was refused and has ended, so the next of its family is another process.
  void note_exit(Name name);
  // After one of its connections has closed.
  void release(Name name);

 private:
  struct Entry {
    std::shared_ptr<Process> process = std::make_shared<Process>();
    Name family = kNoFamily;
    Sighting sighting{};
    size_t stakes = 0;
    bool has_exited = false;
  };

  std::filesystem::path note_of(Name name) const;
  void erase_note(Name name);
  void forget(Name name);
  void forget_the_ended();

  const std::filesystem::path notes_;
  std::map<Name, Entry> known_;
  size_t next_sweep_ = 0;  // At this many.
};

}  // namespace larch::gateway
