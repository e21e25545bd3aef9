#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "admin/status.h"

namespace larch::admin {

// How a cluster that can elect nobody could go on with the disks that it has.
struct LastResort {
  std::string account;           // For the operator: each disk's position, and what could be lost.
  std::vector<ServerId> forced;  // All must vote. Empty if that would not help, or isn't needed.
};

// What a server that answers knows of an epoch, or a change of members, that this log lacks. No
// takeover passes over that without the operator's separate word.
struct Later {
  ServerId witness;
  std::string words;
};
std::optional<Later> known_beyond(const ServerStatus& best, const ClusterStatus& cluster);

// `listed` are the servers in the operator's file.
LastResort plan_last_resort(const ClusterStatus& cluster, const std::vector<wire::ServerAddress>& listed);
// For the forced election: one that the missing servers have not reached, even by a forced election of
// theirs.
Term term_beyond_reach(const ClusterStatus& cluster, std::chrono::system_clock::time_point now);

}  // namespace larch::admin
