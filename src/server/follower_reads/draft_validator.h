#pragma once

#include <deque>

#include "server/coherence/write_history.h"
#include "server/leader/attachments.h"

namespace larch::server {

// On the leader: tells whether a follower's read gave what this server's store would give now.
//
// The follower's store may be behind ours or ahead of it, but either way they differ only by writes that went
// through the gate after the earlier of the two. If none of those touches what the read saw, both agree.
class DraftValidator {
 public:
  DraftValidator(WriteHistory& history, const Attachments& attachments, const Options& options)
      : history_(history), attachments_(attachments), options_(options) {}

  // For entries from this leader's first on.
  void on_applied(Instant now, Index index, InputNumber last_applied);
  bool is_current(const wire::Draft& draft) const;

 private:
  // The history remembers every write after each of these.
  struct Mark {
    Index index;
    InputNumber last_applied;
    Instant at;
  };

  WriteHistory& history_;
  const Attachments& attachments_;
  const Options& options_;
  std::deque<Mark> marks_;
};

}  // namespace larch::server
