#pragma once

#include "server/host.h"
#include "server/options.h"

namespace larch::server {

// One thread applies the log, so every session waits while it reads a disk. This says which keys of a request
// may make it do so. The request then waits in LargeWrites until other threads have brought those into
// memory.
class Warming {
 public:
  Warming(const Host& host, const Options& options);

  std::vector<state::Touch> cold_touches(Instant now, const Command& command) const;
  void on_warmed(Instant now, const std::vector<state::Touch>& touches);

 private:
  struct Warmed {
    size_t hash = 0;
    Instant until = Instant::min();
  };

  const Host& host_;
  const Options& options_;
  std::vector<Warmed> lately_;  // Indexed by hash. It spares a busy counter the wait for another thread.
};

}  // namespace larch::server
