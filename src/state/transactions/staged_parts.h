#pragma once

#include <map>
#include <vector>

#include "state/data/overlay.h"
#include "state/data/touches.h"
#include "state/data/writes.h"
#include "state/ledger.h"
#include "state/merges/merges.h"
#include "state/transactions/blind_updates.h"
#include "wire/commands.h"

namespace larch::state {

// The parts of large transactions, from their arrival until their commits. Their sets go into the store,
// under hidden keys, so that a commit need only start a merge from there, however many they are. Its
// kills likewise become a purge, and its blind updates hidden sets, unless they are few.
class StagedParts {
 public:
  // To apply these in order is to apply all the parts' updates in order.
  struct Contents {
    std::vector<Update> others;  // Before format 7, in place of the next two.
    BlindUpdates blind;          // None is of a node that is killed. If worked ahead, they are in the merges.
    std::shared_ptr<KillSet> kills = std::make_shared<KillSet>();
    StagedMerges merges;
    std::optional<Writes> sets;  // The nodes that get values. Not replicated, so a restart forgets it.
    UpdateRows rows;

    // What the commit's own entry applies.
    std::vector<Update> group(size_t most_kills) const;
    std::optional<Key> first_sorted_in(const Span& span) const;  // Of `kills` or `blind`.
  };

  StagedParts(const Options& options, Ledger& ledger, const Rows& rows, Overlay& pending,
              const Merges& merges);

  // Takes a checked part. `retry`: other transactions have the room. After any other failure, or an Error,
  // call drop().
  Result add(SessionId session, RequestNumber number, CommitPart&& part, ClusterTime now);
  // Null unless the session has exactly so many parts.
  Contents* find(SessionId session, uint32_t parts);
  // Whether all that the session's parts write lies in those spans.
  bool is_covered(SessionId session, const std::vector<Span>& cover) const;
  // A key that they write in those spans, which are apart.
  std::optional<Key> first_within(SessionId session, const std::vector<Span>& spans) const;

  // For a commit, and within a group's limits. False if some is left, or another commit comes first.
  // Throws as BlindUpdates does.
  bool work_out_rest(SessionId session);
  Nodes sums_worked_ahead(SessionId session);  // Once that is true, and before the commit writes.
  // The session's commit got `retry`, if it has parts. Steps now work for it, for as long as it comes back.
  void put_off(SessionId session, ClusterTime now);
  bool needs_steps() const { return next_to_step() != nullptr; }
  void step();
  // The rest is for writes by anybody, and is needed only while this holds.
  bool watches_writes() const;
  bool holds_back(SessionId writer, const std::vector<Span>& spans) const;
  std::vector<Span> guarded_spans() const;  // No write outside them is held back, nor one of a single node.
  void on_written(const std::vector<Span>& spans);

  // What these will read.
  std::vector<Touch> touches_of_commit(SessionId session) const;
  std::vector<Touch> touches_of_step() const;

  void hand_over(SessionId session);  // Its hidden nodes now belong to their merges.
  void drop(SessionId session);
  void drop_stalled(ClusterTime now);
  size_t percent_full() const;

  static Result lost();

 private:
  struct RowKey {
    SessionId session;
    uint32_t position = 0;
    LARCH_FIELDS(session, position)
  };
  // What one part adds.
  struct Row {
    ClusterTime added{};
    Key hidden;
    uint64_t bytes_in_all = 0;
    uint64_t bytes = 0;
    uint64_t updates = 0;
    std::vector<Key> roots;  // Of subtrees that hold its sets.
    std::vector<Update> others;
    LARCH_OPEN_FIELDS(added, hidden, bytes_in_all, bytes, updates, roots, others)
  };
  // Of a commit that has been put off.
  struct Turn {
    uint64_t ticket = 0;
    ClusterTime deadline{};
    bool is_stuck = false;  // A step has met an update that fails, as the commit then will.
    LARCH_OPEN_FIELDS(ticket, deadline, is_stuck)
  };
  struct Staged {
    Key hidden;
    size_t bytes_in_all = 0;
    Contents contents;
    size_t bytes = 0;
    size_t updates = 0;
    uint32_t parts = 0;
    ClusterTime added{};
    std::optional<Turn> turn;
  };

  static bool is_guarded(const Staged& staged) {
    return staged.turn && staged.contents.blind.are_worked_ahead();
  }
  static uint64_t ticket_of(const Staged& staged) { return staged.turn ? staged.turn->ticket : UINT64_MAX; }
  // Whether its merges would be in the way of a commit that was put off before it.
  bool would_hold_up_another(SessionId session) const;
  bool has_room_for(size_t bytes) const;
  Staged& begin(SessionId session, const Key& hidden, size_t bytes_in_all);
  void stage(const Staged& earlier, Update&& update, Row& row);
  void stage_by_kind(Staged& staged, Update&& update, Row& row);
  static void sort_in(Contents& contents, Update update);
  void work_ahead(Staged& staged, const std::vector<Update>& added, bool is_first, Row& row);
  void work_out(Staged& staged, Budget budget, std::string_view end = "\xff");
  bool try_to_work_out(Staged& staged, Budget budget, std::string_view end = "\xff");
  void remember(SessionId session, Row&& row);
  const std::pair<const SessionId, Staged>* next_to_step() const;

  const Options& options_;
  Ledger& ledger_;
  Overlay& pending_;
  const Merges& merges_;
  std::map<SessionId, Staged> staged_;
};

}  // namespace larch::state
