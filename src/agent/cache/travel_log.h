#pragma once

#include "agent/cache/holdings.h"

namespace larch::agent {

// Notes the ranges that each session's action is the first on this machine to read. A server passes those on
// to the next machine that misses the same record. It affects only speed.
class TravelLog {
 public:
  TravelLog(Holdings& holdings, FillPolicy& policy) : holdings_(holdings), policy_(policy) {}

  bool has_paused(Instant now, SessionId session) const;
  void on_first_read(Instant now, SessionId session, cache::Position position);
  void on_miss(Instant now, SessionId session, cache::Position position, const Key& record);
  // Ends the session's action. There is none unless it is worth a message.
  std::optional<fill::Itinerary> finish(SessionId session);

 private:
  struct Action {
    Instant noted_at;
    std::vector<Key> missed;
    std::vector<std::pair<std::string, bool>> positions;
  };

  bool join(fill::Stop& stop, Holdings::Iterator last, Holdings::Iterator next) const;

  Holdings& holdings_;
  FillPolicy& policy_;
  absl::flat_hash_map<SessionId, Action> actions_;
};

}  // namespace larch::agent
