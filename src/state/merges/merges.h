#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "state/data/tree_writer.h"
#include "state/ledger.h"
#include "state/machine.h"
#include "state/merges/merge_queue.h"
#include "state/merges/merged_reader.h"
#include "state/merges/purges.h"
#include "state/merges/running_kills.h"

namespace larch::state {

// Out of hidden nodes, which are deleted once they are copied. One for each global, by its name.
using StagedMerges = std::map<std::string, Merge, std::less<>>;

// Carries out merges, and the writes that meet them. A small merge is copied at once. A large one takes
// effect as a job, which readers lay over the tree and steps then copy. A write to what a job has left first
// has that part *settled*: copied and marked as done, which no reader can notice.
class Merges {
 public:
  Merges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer);

  // Each takes a checked command. None: it must be sent again, once steps have copied what is in its way.
  std::optional<Result> apply(SessionId session, const Merge& merge, ClusterTime now);
  std::optional<Result> apply(SessionId session, Update&& update, ClusterTime now, const Advice& advice);
  std::optional<Result> apply(SessionId session, Atomic&& atomic, ClusterTime now, const Advice& advice);
  // The group, any purge and then the merges, or nothing. The group writes nothing that the purge kills.
  std::optional<Result> apply(SessionId session, Atomic&& atomic, const Purge* purge,
                              const StagedMerges& staged, ClusterTime now, Advice advice);
  // Those that meet a merge, but at most one more than a step's worth.
  std::vector<Update> near_merges(const KillSet& kills) const;
  // What the kills among them must leave in the store. Unless that is none, an Atomic of those updates that
  // comes next is not refused: by apply() if it is empty, and by apply_sparing() in any case.
  std::optional<std::vector<Span>> make_way(SessionId session, std::span<const Update> updates,
                                            ClusterTime now, const Advice& advice);
  Result apply_sparing(std::vector<Span> spared, Atomic&& atomic, const Advice& advice);
  // The session's request has had its answer, so no merge need wait for it.
  void end_wait(SessionId session) { queue_.remove(session); }
  void step(ClusterTime now);
  void begin_entry(ClusterTime now);

  size_t percent_full() const {
    return std::max(100 * jobs_.size() / options_.max_large_merges,
                    100 * kills_.all().size() / options_.max_running_kills);
  }
  Purges& purges() { return purges_; }
  Running running() const;
  // For a request's tests. One that was recovered from escrow must not be refused.
  Running running_for_tests(const Advice& advice) const;
  // Writes the rows that have changed. Returns running(), if that may have changed since the last call.
  std::optional<Running> save();
  std::vector<Span> spans_needing_steps() const;
  std::vector<Front> fronts() const;
  Budget reach_of(size_t hurried_steps) const;  // Any thread's call.
  // Whether somebody waits for the steps, or soon will.
  bool is_hurried() const;
  void check_invariants() const;

 private:
  // Where KeyExtents can't vouch for a merge, steps first read its source. The verdict then waits for the
  // request to come again, so that a merge never takes effect but at an entry that holds it.
  enum class Stage : uint8_t { checking, fits, too_long, copying };
  friend constexpr Stage last_value(Stage /*any*/) { return Stage::copying; }

  // What format 4 adds to a job, in a row of its own.
  struct Detours {
    MarksId marks;
    Span wanted;  // Of the source. A refused request needs it settled, so steps take it first.
    LARCH_FIELDS(marks, wanted)
  };
  struct Job {
    Merge merge;
    Stage stage = Stage::checking;
    std::string position;    // In the source, of the next step; or the key that is too long.
    ClusterTime deadline{};  // Of a verdict.
    LARCH_FIELDS(merge, stage, position, deadline)
    Detours detours;

    bool needs_steps() const { return stage == Stage::checking || stage == Stage::copying; }
    bool is_awaited() const { return stage == Stage::checking || !detours.wanted.empty(); }
    bool is_copied() const { return stage == Stage::copying && !position.starts_with(merge.source.bytes); }
  };
  struct Part {
    std::vector<std::pair<std::string, std::string>> nodes;
    std::optional<std::string> rest;  // The first key that was left out.
    Budget used;
  };
  using Jobs = std::vector<Job>;

  // merges.cpp
  bool is_idle() const { return jobs_.empty() && kills_.all().empty() && purges_.empty(); }
  static Result too_long();
  static Part read_part(Reader& tree, const Span& span, MarksId skipped, Budget budget);
  static bool all_fit(const Merge& merge, const Part& part);
  void copy(const Merge& merge, Part& part);
  Jobs::iterator find(const Merge& merge, bool with_copying);
  size_t sharers_of_source(const Merge& merge) const;
  bool has_place_for(const Merge& merge) const;
  bool takes_place_of(const Merge& merge, const Merge& other) const;
  bool must_give_way(SessionId session, const Merge& merge, ClusterTime now) const;
  std::optional<Result> try_merge(SessionId session, const Merge& merge, ClusterTime now);
  std::optional<Result> start(SessionId session, const Merge& merge, ClusterTime now);
  void record_large(const Merge& merge);
  std::optional<Result> claim_verdict(Jobs::iterator job, ClusterTime now);
  void check_more(Job& job, ClusterTime now);
  void check_again(const Span& written, bool is_node);
  void check_again(const Merge& merge, const Part& whole);

  Budget allowance(ClusterTime now) const;
  void charge(Budget used, ClusterTime now);
  bool make_way(const Merge& merge, ClusterTime now);
  bool spare(Job& job, const Span& killed, std::vector<Span>& spared);
  bool settle_or_want(Job& job, Span span, Budget& budget, ClusterTime now);
  void settle(Job& job, Span& span, Budget& budget);
  void mark_done(Job& job, const Span& span);
  static std::vector<Span> killed_by(std::span<const Update> updates);
  void forget_killed(const std::vector<Span>& killed);
  void drop_copied();

  // staged_merges.cpp
  std::vector<const Merge*> near_others(const StagedMerges& staged) const;
  bool make_way_for_purge(SessionId session, std::span<const Update> near_merges, ClusterTime now);
  bool passes_by(const Merge& merge, const Merge& running);
  bool has_places_for(size_t staged) const;
  void adopt(const Merge& merge, ClusterTime now);

  // frozen/merges.cpp: the rules before format 4, by which old entries replay.
  bool freezes() const;
  bool is_frozen(const Span& span) const;
  bool is_frozen(std::span<const Update> updates) const;
  std::optional<Result> apply_freezing(const Merge& merge);
  void step_freezing(ClusterTime now);

  const Options& options_;
  Ledger& ledger_;
  TreeWriter& writer_;
  Jobs jobs_;
  RunningKills kills_;
  Purges purges_;
  MergeQueue queue_;
  ClusterTime paid_until_;  // For what requests have copied themselves.
  bool jobs_changed_ = false;
  bool paid_changed_ = false;
};

inline constexpr ClusterTime kVerdictLife = 5s;

}  // namespace larch::state
