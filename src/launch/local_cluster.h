#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "config/config.h"

namespace larch::launch {

// A whole cluster on loopback, in one folder. What is left unset is taken from the folder's last run.
struct LocalCluster {
  std::filesystem::path folder;
  std::optional<unsigned> servers;  // That vote.
  bool standby = false;  // A second site: as many replicas, or with an arbiter, half of the voters.
  bool arbiter = false;  // The last of those that vote.
  unsigned agents = 1;
  std::optional<uint16_t> first_port;
  std::optional<uint64_t> memory_bytes;
  std::optional<bool> page_cache;
  std::optional<uint32_t> packet_budget;
  std::optional<uint64_t> cache_bytes;
  std::optional<std::filesystem::path> witness;
  // The first agent's. Each further agent takes the next.
  std::optional<uint16_t> omi_port;
  std::vector<std::string> databases;
  // The first server's. The other servers and then the agents take the next ones.
  std::optional<uint16_t> metrics_port;
};

// In a clone's folder. It says how old that is, and is shown at each start.
inline constexpr const char* kNoteOfClone = "clone.txt";

// If the folder has this link, the first agent listens where it points.
inline constexpr const char* kLinkToSocket = "socket";

// Writes larch.toml and the certificates in an empty folder, and has `form` form the servers.
void form_local_cluster(const LocalCluster& cluster, const std::function<void(const config::Config&)>& form);

void check_ports_are_free(const config::Config& config);

// Forms the cluster if the folder is new, starts it, prints `ready`, and stops it on SIGINT or SIGTERM.
// Call it before any thread starts.
void run_local_cluster(LocalCluster cluster);

}  // namespace larch::launch
