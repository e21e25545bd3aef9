#pragma once

#include <map>
#include <vector>

#include "state/data/overlay.h"
#include "state/data/writes.h"
#include "state/ledger.h"
#include "wire/commands.h"

namespace larch::state {

// The parts of large transactions, from their arrival until their commits. Their sets go into the store,
// under hidden keys, so that a commit need only start a merge from there, however many they are.
class StagedParts {
 public:
  // To apply `others` in order, and then the merges, is to apply all the parts' updates in order.
  struct Contents {
    std::vector<Update> others;
    std::map<std::string, Merge, std::less<>> merges;  // One for each global.
    std::optional<Writes> sets;  // What those write. Not replicated, so a restart forgets it.
  };

  StagedParts(const Options& options, Ledger& ledger, const Rows& rows, Overlay& pending);

  // Takes a checked part. `retry`: other transactions have the room. After any other failure, or an Error,
  // call drop().
  Result add(SessionId session, RequestNumber number, CommitPart&& part, ClusterTime now);
  // Null unless the session has exactly so many parts.
  Contents* find(SessionId session, uint32_t parts);
  // Whether all that the session's parts write lies in those spans.
  bool is_covered(SessionId session, const std::vector<Span>& cover) const;
  // A key that they write in those spans, which are apart.
  std::optional<Key> first_within(SessionId session, const std::vector<Span>& spans) const;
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
  struct Staged {
    Key hidden;
    size_t bytes_in_all = 0;
    size_t bytes = 0;
    size_t updates = 0;
    uint32_t parts = 0;
    ClusterTime added{};
    Contents contents;
  };

  bool has_room_for(size_t bytes) const;
  void stage(Update&& update, bool follows_sets, Row& row);
  void remember(SessionId session, Row&& row);

  const Options& options_;
  Ledger& ledger_;
  Overlay& pending_;
  std::map<SessionId, Staged> staged_;
};

}  // namespace larch::state
