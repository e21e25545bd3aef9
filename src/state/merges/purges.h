#pragma once

#include <memory>
#include <vector>

#include "state/data/tree_writer.h"
#include "state/ledger.h"
#include "state/merges/merged_reader.h"

namespace larch::state {

// The rows that hold a large transaction's updates other than sets. Its purge takes them over.
struct UpdateRows {
  Key name;
  uint32_t count = 0;  // In a row's key, its position.
  LARCH_FIELDS(name, count)

  std::vector<Update> load(const Rows& rows);  // Also counts them.
  void add(Ledger& ledger, const std::vector<Update>& updates);
  void erase(Ledger& ledger);
};

// The kills of a transaction that has too many for one entry.
struct Purge {
  UpdateRows rows;
  std::shared_ptr<const KillSet> kills;
};

// Purges that have taken effect. Readers no longer see their nodes, and steps then delete them. Whatever the
// store has under a kill that is left is dead, and no merge needs it.
class Purges {
 public:
  Purges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer);

  bool empty() const { return jobs_.empty(); }
  bool has_place() const { return jobs_.size() < options_.max_purges; }
  void start(const Purge& purge);

  // These carry out kills ahead of the steps, which no reader can notice.
  void uncover(std::string_view key);  // Before the node is written.
  // Before the span is read from the store. False if that takes more kills than are left in `most`.
  bool settle(const Span& span, size_t& most);

  void step();
  std::vector<Update> next_step() const;  // The kills that it may carry out.

  void add_to(Running& running) const;
  bool save();  // Says whether they have changed since the last call.

 private:
  struct Job {
    UpdateRows rows;
    RunningKill kill;
    LARCH_OPEN_FIELDS(rows, kill)
  };

  bool settle(RunningKill& purge, Span span, size_t& most);
  void mark_done(RunningKill& purge, Span done);

  const Options& options_;
  Ledger& ledger_;
  TreeWriter& writer_;
  std::vector<Job> jobs_;
  bool changed_ = false;
};

}  // namespace larch::state
