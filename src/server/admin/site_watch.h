#pragma once

#include <optional>

#include "consensus/raft.h"

namespace larch::server {

// Says when a leader should hand over to the preferred site. If the lead doesn't stay there, each try waits
// twice as long as the last.
class SiteWatch {
 public:
  // On every server. `applied` is this one's.
  std::optional<ServerId> poll(Instant now, const consensus::Raft& raft, Index applied);
  // An operator is waiting, so the next poll asks for no probation.
  void hurry() { is_hurried_ = true; }

 private:
  unsigned tries_ = 0;
  bool is_hurried_ = false;
  Instant may_hurry_from_;
  Instant ready_since_ = kNever;
  Instant led_there_since_ = kNever;
};

}  // namespace larch::server
