#pragma once

#include <string>
#include <vector>

#include "wire/commands.h"

// What clients, agents and servers tell each other of rights, and of who does how much.
namespace larch::wire {

// From agent to client, before any answer that it bears on: the text of the agent's Rights. It only lets a
// client that runs ahead see a refusal coming.
struct Limited {
  std::string rights;
  LARCH_OPEN_FIELDS(rights)
};

struct Effort {
  uint64_t reads = 0;  // Cached ones too.
  uint64_t writes = 0;
  uint64_t lock_wait_us = 0;
  uint64_t rewinds = 0;  // Lost tries of runs and transactions.
  LARCH_OPEN_FIELDS(reads, writes, lock_wait_us, rewinds)
  bool operator==(const Effort&) const = default;
};
struct SessionEffort {
  SessionId session;
  Effort effort;
  std::string routine;  // Where its M process last was.
  LARCH_OPEN_FIELDS(session, effort, routine)
};
struct GlobalEffort {
  std::string name;
  Effort effort;
  LARCH_OPEN_FIELDS(name, effort)
};

// For operators only. A client sends it with its pings, and an agent sends a server the busiest of all those.
struct Usage {
  Duration period{};
  Effort total;
  std::vector<SessionEffort> sessions;
  std::vector<GlobalEffort> globals;
  std::string machine;
  uint64_t agent = 0;  // Random. One that has moved leaves its last report with another server.
  std::vector<std::vector<uint64_t>> waits;  // A usage::Waits.
  std::chrono::seconds certificate_ends{};   // The agent's, since 1970.
  LARCH_OPEN_FIELDS(period, total, sessions, globals, machine, agent, waits, certificate_ends)
};

}  // namespace larch::wire
