#pragma once

#include <deque>
#include <vector>

#include "server/applier.h"

namespace larch::server {

// What the latest batches of entries changed, for an agent that comes from another server.
class BackIssues {
 public:
  struct Batch {
    Index index;
    LogPoint place;
    state::Writes writes;
    std::vector<SessionId> ended;
  };

  BackIssues(size_t most_bytes, Index index, LogPoint place)
      : most_bytes_(most_bytes), forgotten_{index, place} {}

  void add(Batch&& batch);
  // Sessions end between inputs, so those of the batch that reached this place count as after it.
  bool has_all_after(LogPoint place) const { return forgotten_.place && forgotten_.place < place; }
  template <class Visit>
  void for_each_from(LogPoint place, const Visit& visit) const {
    for (auto at = std::ranges::lower_bound(batches_, place, {}, &Batch::place); at != batches_.end(); ++at)
      visit(*at);
  }

 private:
  static size_t bytes_of(const Batch& batch) {
    return sizeof batch + batch.writes.memory() + batch.ended.size() * sizeof(SessionId);
  }

  size_t most_bytes_;
  std::deque<Batch> batches_;  // Only those that changed something.
  size_t bytes_ = 0;
  Batch forgotten_;  // The last, without its contents.
};

}  // namespace larch::server
