#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "consensus/raft.h"
#include "sim/memory_log.h"

namespace larch::consensus {

// A few Raft servers on one clock. Messages and writes take a millisecond, unless the story says otherwise.
class Story {
 public:
  struct Folder {
    sim::MemoryLog log;
    SnapshotPosition position;
    std::vector<std::string> applied;
  };
  struct Server {
    Folder folder;
    std::optional<Witness> witness;
    HeldForcing forcing;
    std::unique_ptr<Raft> raft;
    std::deque<WriteBatch> writes;
    bool disk_stalled = false;
    std::optional<FetchSnapshot> fetch;
    std::optional<Folder> copy;  // Taken when the fetch began.
    bool copying_stalled = false;
    bool contradicted = false;
    std::optional<Parting> parting;
    int snapshots = 0;
    int loads = 0;
  };

  // Forms a cluster, and runs until server 1 leads it.
  explicit Story(uint64_t count, const Options& options = {});

  Server& server(uint64_t id) { return servers_[id]; }
  Raft& raft(uint64_t id) { return *server(id).raft; }
  Instant now() const { return now_; }
  uint64_t leader();  // Of the highest term, or zero.

  void start(uint64_t id);
  void kill(uint64_t id);
  void restart(uint64_t id);
  // Loses the witness. With `folder`, the server comes back on that disk.
  void reboot(uint64_t id, std::optional<Folder> folder = std::nullopt);
  void isolate(const std::set<uint64_t>& side);
  void heal() { drop = nullptr; }

  void step();
  void run(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit = 10s);
  // Proposes through `id` and says whether it applied there within a second.
  bool write(uint64_t id, const std::string& text);
  bool has(uint64_t id, const std::string& text);
  void finish_write(uint64_t id);

  std::function<bool(const Message&)> drop;
  std::deque<Message> in_flight;

 private:
  void serve(Server& server);
  void copy_store(Server& server);

  const Options options_;
  Instant now_ = Instant(100s);
  uint64_t starts_ = 0;
  std::map<uint64_t, Server> servers_;
};

inline bool elects(Story& story) {
  return story.run_until([&] { return story.leader() != 0; }, 5s);
}

}  // namespace larch::consensus
