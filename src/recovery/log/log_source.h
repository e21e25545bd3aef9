#pragma once

#include <map>
#include <optional>
#include <vector>

#include "admin/client.h"
#include "recovery/log/log_piece.h"

namespace larch::recovery {

// From a survey: an entry that no acknowledged write lies beyond. None without a working majority.
std::optional<Index> end_of_acknowledged_writes(const std::vector<admin::Answer>& answers);

// The cluster's log ends before an entry that is known to have been committed.
struct LogEndsEarlier : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Reads one cluster's committed entries from whichever server has them, and from a follower if it can.
class LogSource {
 public:
  LogSource(const config::Config& config, std::string cluster)
      : config_(config), cluster_(std::move(cluster)), client_(config) {}

  // Some entries from `first` on, which was once committed, or with no `first` a recent one. It waits until a
  // server has any. Empty if they have been dropped: by every member, or by half if no other gives them
  // within `patience`. Throws LogEndsEarlier, or std::runtime_error once the certificates are another
  // cluster's.
  LogPiece read(Index first, Duration patience);
  // One try for the pieces after that position, from the server that gave the last entries. Empty if it has
  // none yet. None if no server that answers will ever have them.
  std::optional<std::string> read_changes(const std::string& after);
  admin::Client& client() { return client_; }

 private:
  void check_cluster() const;
  void check_log_reaches(Index index);
  wire::ServerAddress choose() const;
  admin::Answer ask(const wire::ServerAddress& server, Index first);
  void look_around();

  const config::Config& config_;
  const std::string cluster_;
  admin::Client client_;
  ServerId leader_;
  ServerId current_;
  std::map<ServerId, Instant> shunned_until_;
  Duration timeout_ = 1s;
  Index newest_;      // That any server has given,
  Instant progress_;  // and when that last rose, or the source last changed.
  Instant next_look_;
};

}  // namespace larch::recovery
