#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "server/admin/counters.h"
#include "server/host.h"
#include "server/leader/attachments.h"
#include "server/options.h"

namespace larch::server {

// One thread applies the log, so every session waits while it reads a disk. A request that may make it do so
// waits here instead, until other threads have brought its keys into memory. Its session's later requests
// wait behind it, and are warmed meanwhile. To the rest of the leader that is only a slower network.
class Warming {
 public:
  struct Parts {
    Host& host;
    Attachments& attachments;
    const Options& options;
    Counters& counters;
  };
  using OnWarm = std::function<void(Instant, AttachmentId, wire::Message&&)>;

  Warming(const Parts& parts, Term term, OnWarm on_warm);

  // Any message of an agent's goes on now or later, unless it is a request that finds no room.
  void submit(Instant now, AttachmentId attachment, wire::Message&& message);
  void on_warmed(Instant now, const Scouting::OfKeys& warmed);

 private:
  struct Held {
    AttachmentId attachment;
    wire::Message message;
    size_t bytes = 0;
    bool is_warm = false;
  };
  struct Line {
    std::deque<Held> held;  // The first is not yet warm.
    uint64_t first_place = 0;
  };
  struct Warmed {
    size_t hash = 0;
    Instant until = Instant::min();
  };

  std::vector<state::Touch> cold_touches(Instant now, const Command& command) const;
  size_t& bytes_held_like(size_t bytes);
  bool has_room_for(size_t bytes, bool is_first);

  const Parts parts_;
  const Term term_;
  const OnWarm on_warm_;
  absl::flat_hash_map<SessionId, Line> lines_;
  size_t large_bytes_ = 0;
  size_t small_bytes_ = 0;
  std::vector<Warmed> lately_;  // Indexed by hash. It spares a busy counter the wait for another thread.
};

}  // namespace larch::server
