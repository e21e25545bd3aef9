#pragma once

#include <optional>
#include <string>

#include "consensus/raft.h"

namespace larch::server {

// Says when a leader should hand over to the preferred site. If the lead doesn't stay there, each try waits
// twice as long as the last.
class SiteWatch {
 public:
  // On every server. `applied` is this one's.
  std::optional<ServerId> poll(Instant now, const consensus::Raft& raft, Index applied);

 private:
  std::string site_;  // The preferred one.
  unsigned tries_ = 0;
  bool was_just_chosen_ = false;
  Instant ready_since_ = kNever;
  Instant led_there_since_ = kNever;
};

}  // namespace larch::server
