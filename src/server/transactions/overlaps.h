#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "wire/commands.h"

namespace larch::server {

// Lets a run's turn begin before those ahead of it have ended, on the values that they have forecast. So they
// compute and travel at the same time, and only their commits are in order.
class Overlaps {
 public:
  static constexpr size_t kMostAhead = 23;  // One wrong forecast wastes so many tries.

  // `firm` are the writes that it can't forecast. Returns what those ahead will leave, in order.
  std::vector<Update> begin(SessionId session, std::vector<Span> firm, const std::vector<SessionId>& ahead);
  // What those forecasts will write, if `ahead` has all the values that they start from.
  static std::optional<std::vector<Update>> foresee(const std::vector<Forecast>& forecasts,
                                                    const std::vector<Update>& ahead);
  // From now on it may be overlapped. False if that was so already.
  bool on_foreseen(SessionId session, std::vector<Update> updates);
  void on_logged(SessionId session, const Commit& commit);
  void end(SessionId session);
  void doubt_all();  // A logged write has failed, and any turn may rest on it.

  bool may_overlap(SessionId holder, const std::vector<Span>& reads) const;
  const std::vector<SessionId>& still_ahead_of(SessionId session) const;

 private:
  struct Turn {
    std::vector<Span> firm;
    std::vector<SessionId> ahead;
    std::vector<SessionId> behind;
    std::optional<std::vector<Update>> foreseen;
    bool is_misled = false;
    bool has_come_true = false;
  };

  void mislead(Turn& turn);

  absl::flat_hash_map<SessionId, Turn> turns_;
};

}  // namespace larch::server
