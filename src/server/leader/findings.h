#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "server/coherence/write_history.h"
#include "state/data/conditions.h"

namespace larch::server {

// What a scout has found a group's conditions to be. One that no write has touched since the scout set out is
// the same at the end of the log, so no replica need read it again.
class Findings {
 public:
  // Made before the scout sets out, and once all of earlier terms has applied.
  Findings(WriteHistory& history, InputNumber last_applied, std::shared_ptr<const Cordon> cordon)
      : history_(history), since_(last_applied), cordon_(std::move(cordon)) {
    history_.pin(since_);
  }
  Findings(const Findings&) = delete;
  Findings& operator=(const Findings&) = delete;
  ~Findings() { history_.unpin(since_); }

  void add(state::Finding finding) { found_.push_back(finding); }
  // One for each condition, if the group were the very next input.
  const std::vector<state::Finding>& still_known(const Atomic& group);
  // Whether one of the very latest writes near it has touched it since the scout set out.
  bool is_busy(const Condition& condition) const;

 private:
  WriteHistory& history_;
  const InputNumber since_;
  const std::shared_ptr<const Cordon> cordon_;
  std::vector<state::Finding> found_;
};

}  // namespace larch::server
