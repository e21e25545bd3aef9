#pragma once

#include <absl/container/flat_hash_set.h>

#include "agent/cache/holdings.h"
#include "agent/cache/pointer_rules.h"

namespace larch::agent {

// Says which records a session will read next. It affects only speed, never an answer.
//
// It looks for each missed record's subscript in what the session read before, which teaches it rules. A
// server follows those out of the record that it fetches, and this follows them out of the records that are
// held. A session that takes one pointer after another, as a report does in an index, is on a *walk*. The
// records of its next steps are fetched while it reads.
class Guide {
 public:
  // Takes a pursuit along that rule's walk, or says that there is no room for it.
  using Fetch = absl::FunctionRef<bool(fill::Pursuit& pursuit, PointerRules::Learnt& along)>;

  Guide(Holdings& holdings, FillPolicy& policy) : holdings_(holdings), policy_(policy), rules_(policy) {}

  // `reached` is in the last range that the read needed. It `steps` if it asks for whatever key comes next.
  void on_read(Instant now, SessionId session, std::string_view record, cache::Position reached, bool steps);
  void on_first_read(SessionId session, Holding& brought);
  void on_brought(SessionId session, uint64_t step, const Key& record);
  // Offers what was brought for the session from that step on, so that it need not ask for each record.
  void hand_over(Instant now, SessionId session, uint64_t step,
                 absl::FunctionRef<bool(Holdings::Entry&)> copy);
  fill::Pursuit on_miss(SessionId session, const Key& record, FillPolicy::Place place);
  void walk_on(SessionId session, size_t most_bytes_ahead, Fetch fetch);
  // Adds its rules, and charges for its leads. Says whether it could bring anything.
  bool equip(fill::Pursuit& pursuit);

  // False if enough of it is held, or if it lies in a wide range that is better fetched again whole.
  bool lacks(const Key& record);
  PointerRules& rules() { return rules_; }
  absl::flat_hash_set<std::string>& on_their_way() { return on_their_way_; }

 private:
  struct Seen {
    std::string record;
    std::string reached;
    bool reverse = false;
  };
  struct Walk {
    uint32_t rule = 0;
    std::string frontier;  // The last pointer that it has taken.
    bool reverse = false;
    Span span;                     // That it stays in.
    size_t lead = 0;               // The most steps to be ahead. With none, it is no walk yet.
    std::deque<fill::Lead> steps;  // The reader is at the first.
    size_t asked = 0;              // Of those.
    uint64_t handed_to = 0;        // The last step whose record was handed over.
    int keenness = 0;  // Rises with each step that the reader takes, and falls with each that it skips.
  };
  struct Session {
    // The newest first. They are apart, since one piece of an index serves for many records.
    std::deque<Seen> stepped;
    std::deque<Seen> read;
    std::vector<Walk> walks;
    std::multimap<uint64_t, Key> brought;  // By step, until handed over.
    Instant read_at;
    Key missed;  // Last.
  };

  std::vector<Pointer> pointers_to(const Key& record, const Session& session);
  std::vector<Pointer> places_of(const std::string& name, const Key& record, const Session& session);
  uint64_t find_step(Session& session, const Key& record);
  uint64_t start_walk(Session& session, const PointerRules::Reason& reason, const Key& record);
  bool is_near(const fill::Rule& rule, const std::string& from, const std::string& to);
  uint32_t rank_of(const PointerRules::Reason& reason, const Key& source);
  void extend(Walk& walk, const PointerRules::Learnt& learnt);
  void gather(const fill::Lead& from, const std::vector<fill::Rule>& rules, std::vector<fill::Lead>& lacked);
  bool scan(const fill::Rule& rule, Span span, bool reverse, fill::Rule::Visit visit);
  Key record_at(const std::string& pointer) const;

  Holdings& holdings_;
  FillPolicy& policy_;
  PointerRules rules_;
  absl::flat_hash_map<SessionId, Session> sessions_;
  absl::flat_hash_set<std::string> on_their_way_;  // Records of walks.
  Instant swept_at_;
  uint64_t last_step_ = 0;
  uint64_t handed_over_ = 0;
};

}  // namespace larch::agent
