#pragma once

#include <map>
#include <vector>

#include "state/ledger.h"
#include "wire/commands.h"

namespace larch::state {

// The parts of large transactions, from their arrival until their commits. Nothing reads them meanwhile.
class StagedParts {
 public:
  StagedParts(const Options& options, Ledger& ledger, const Rows& rows);

  // Takes a checked part. `retry`: other transactions have the room.
  Result add(SessionId session, CommitPart&& part, ClusterTime now);
  // The updates of the session's parts, if it has exactly so many.
  std::vector<Update>* find(SessionId session, uint32_t parts);
  void drop(SessionId session);
  void drop_stalled(ClusterTime now);
  std::map<SessionId, std::vector<Update>> all() const;

  static Result lost();

 private:
  struct RowKey {
    SessionId session;
    uint32_t position = 0;
    LARCH_FIELDS(session, position)
  };
  struct Row {
    ClusterTime added{};
    CommitPart part;
    LARCH_OPEN_FIELDS(added, part)
  };
  struct Staged {
    size_t bytes_in_all = 0;
    size_t bytes = 0;
    uint32_t parts = 0;
    ClusterTime added{};
    std::vector<Update> updates;
  };

  void remember(SessionId session, Row&& row);
  bool has_room_for(size_t bytes) const;

  const Options& options_;
  Ledger& ledger_;
  std::map<SessionId, Staged> staged_;
};

}  // namespace larch::state
