#pragma once

#include <map>
#include <set>
#include <vector>

#include "rights/rights.h"
#include "sim/diary.h"
#include "sim/model.h"
#include "state/entry.h"

namespace larch::sim {

// Demands a cause for each conflict that a program can see. That is a write which applied, where the
// transaction had read, if neither it nor a later write had been answered when the transaction's first read
// began.
class ConflictWatch {
 public:
  explicit ConflictWatch(Timeline& timeline) : timeline_(timeline) {}

  // From the log, in order: an entry, and then what its requests did.
  void on_entry(Term term, const state::Entry& entry);
  LogPoint first_place_of(SessionId session, RequestNumber number) const;  // In that entry, or none.
  // The trees must outlast this watch's use.
  void on_write(SessionId session, RequestNumber number, const Diary::Write& write, const Model& before,
                const Model& after);
  void on_conflict(const Diary& diary, const Diary::Write& write, const wire::Reply& reply,
                   const Model& tree);

  // From callers.
  void on_answer(const Diary::Write& write, Moment ended) { answered_.emplace(&write, ended); }
  void on_read(const Diary& diary, Moment began, const Observation& seen);
  // The leader has said that nobody has written the question's spans.
  void on_unwritten(const Diary& diary, Time asked, const Claim& question);

 private:
  struct Rival {
    LogPoint place;
    Time committed{};
    const Diary::Write* write = nullptr;
    std::vector<Span> written;
    std::vector<Span> removed;
    const Model* before = nullptr;
    const Model* after = nullptr;
  };
  using ReadName = std::tuple<uint32_t, std::string, LogPoint>;

  static ReadName name_of(const Diary& diary, const Observation& seen);
  Moment start_of(const Diary& diary, const Attempt& attempt) const;
  bool is_past_edge(const Condition& guess) const;
  bool has_rival(const ReadSpans& spans, Moment began) const;

  Timeline& timeline_;
  LogPoint place_;
  std::map<std::pair<SessionId, RequestNumber>, LogPoint> places_;  // Of this entry's requests.
  std::map<std::pair<SessionId, RequestNumber>, LogPoint> first_places_;
  std::vector<RightsPtr> rights_;  // All that have been given.
  std::set<std::pair<SessionId, RequestNumber>> read_under_other_rights_;
  std::vector<Rival> rivals_;
  std::map<const Diary::Write*, Moment> answered_;
  std::map<ReadName, Moment> reads_;  // When the first such read began.
};

}  // namespace larch::sim
