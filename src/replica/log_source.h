#pragma once

#include <map>
#include <vector>

#include "admin/client.h"
#include "consensus/disk.h"

namespace larch::replica {

// Reads committed entries from whichever server has them, and from a follower if it can.
class LogSource {
 public:
  explicit LogSource(const config::Config& config) : client_(config) {}

  // Some entries from `first` on, or with no `first` a recent one. It waits until a server has any. Empty if
  // they have been dropped: by every member, or by all that answer within `patience`.
  std::vector<consensus::Entry> read(Index first, Duration patience);

 private:
  wire::ServerAddress choose() const;
  admin::Answer ask(const wire::ServerAddress& server, Index first);
  void look_around();

  admin::Client client_;
  ServerId leader_;
  ServerId current_;
  std::map<ServerId, Instant> shunned_until_;
  Duration timeout_ = 1s;
  Index newest_;      // That any server has given,
  Instant progress_;  // and when that last rose, or the source last changed.
  Instant next_look_;
};

}  // namespace larch::replica
