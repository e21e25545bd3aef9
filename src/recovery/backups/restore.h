#pragma once

#include <set>

#include <map>

#include "config/config.h"
#include "recovery/log/moment.h"
#include "storage/data_folder.h"

// Forms new clusters, with an old one's data but none of its sessions and locks.
namespace larch::recovery {

using KeptRights = std::map<std::string, std::string>;  // What `larch rights` had set, by certificate.

// Forms one founder as of the point. Founders that were formed from different points refuse each other.
// Throws std::runtime_error, and then has formed nothing.
KeptRights restore_server(const Archive& archive, const Point& point, const config::Config& config,
                          ServerId id);

// These form all the servers of a clone, which share one set of tables. They throw std::runtime_error.
KeptRights clone_backup(const Archive& archive, const Point& point, const config::Config& config);

struct ClonedServer {
  static constexpr size_t kMostNamed = 1000;

  storage::Identity source;
  Index last;
  std::optional<state::WallTime> time;  // Of that entry.
  std::set<std::string>
      unconfirmed;  // What was changed by calls that the server didn't know to be committed.
  KeptRights rights;
};
// That server may be running, and shares the tables too.
ClonedServer clone_server(const storage::Path& folder, const config::Config& config);

}  // namespace larch::recovery
