#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/id.h"
#include "base/time.h"

// How agents and servers time every server alike, so that the lead can move to one that would do far better.
namespace larch::wire {

// The longest of some kind of wait: just now, and in the last few seconds.
struct Waits {
  Duration now{};
  Duration lately{};
  LARCH_FIELDS(now, lately)
};

// What a server would add to a write, if it led.
struct Pace {
  Waits stall;   // Of its own thread.
  Waits quorum;  // To hear one.
  Waits disk;    // For its store, its log, and the logs of a quorum.
  LARCH_FIELDS(stall, quorum, disk)
};

// To a server, outside any attachment.
struct Probe {
  Duration sent{};
  std::string padding;
  LARCH_OPEN_FIELDS(sent, padding)
};
struct Echo {
  Duration sent{};  // These two as in the Probe.
  std::string padding;
  uint32_t agents = 0;  // That are connected to it.
  // The rest only to a server.
  Pace pace;
  Waits sync;   // Of its own log.
  Waits stall;  // Of its own thread.
  Duration
      as_leader{};  // What it cost a save when it gave up the lead, for as long as that is held against it.
  std::optional<uint32_t> strain_percent;  // If it could take subscribers.
  LARCH_OPEN_FIELDS(sent, padding, agents, pace, sync, as_leader, strain_percent)
};

// From an agent, on its attachment: how long each server keeps it waiting.
struct Timings {
  struct Of {
    ServerId server;
    Waits waits;
    LARCH_FIELDS(server, waits)
  };

  uint64_t agent = 0;  // Random, and the same in all its attachments.
  std::vector<Of> servers;
  LARCH_OPEN_FIELDS(agent, servers)
};

}  // namespace larch::wire
