#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/time.h"
#include "wire/message.h"

namespace larch::agent {

// Each new leader lengthens short leases, since a dead program looks to it like one behind a far agent. This
// agent can tell them apart, if the program uses no other. So it names those that have been silent for a
// whole lease, and they lose what was added. No lease ends sooner than the log alone allows.
class Silences {
 public:
  // For a client that has said OnlyAgent.
  void on_message(Instant now, const wire::Message& message);
  void on_ended(SessionId session) { sessions_.erase(session); }
  void on_attached() { next_report_ = {}; }

  // While attached. They are for a Ping.
  std::vector<wire::Credentials> take_due(Instant now);

 private:
  struct Heard {
    wire::Credentials credentials;
    Instant at;
    Duration reported_for{};
  };

  absl::flat_hash_map<SessionId, Heard> sessions_;
  Instant next_report_;
};

}  // namespace larch::agent
