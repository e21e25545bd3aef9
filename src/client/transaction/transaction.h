#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "client/reads/read_set.h"
#include "client/transaction/writes.h"
#include "wire/commands.h"

namespace larch {

// Reads and writes that take effect at one instant or not at all, for every language. It holds the writes
// back, shows them to its own reads, and notes what those learn from the database. It does no I/O.
// Until it has committed, what it has read may be of different instants.
// A call that fails, or whose `database` throws, changes nothing, and the transaction goes on.
class Transaction {
 public:
  // Answers a read. A failure becomes the call's result.
  using Database = absl::FunctionRef<Result(const Read&)>;
  // As AsyncSession::edge_of.
  using Edge = absl::FunctionRef<Key(const Query&)>;
  using Restamp = client::ReadSet::Restamp;
  using Snapshot = client::Writes;
  // Lets a merge go on from where its `database` threw, if no other call has come between.
  struct MergeProgress {
    std::optional<client::Writes> draft;
    Key after;
  };

  // A page may be short though more follows.
  Result read(const Read& read, Database database) { return read_as_of(writes_, read, database); }
  Result read(const Read& read, Database database, Edge edge);  // If it may be a Query.
  // For a walk, which sees the writes that were made before it. It is void once any of those is undone.
  Snapshot snapshot() const { return writes_; }
  Result read_as_of(Snapshot& snapshot, const Read& read, Database database);

  // Only an Increment reads, and its `value` is the sum. If the transaction would be too large, each of these
  // fails as `limit` with `flag` set.
  Result write(Update update, Database database);
  Result add(Increment increment);  // Reads nothing, so it has no sum and meets no conflict.
  Result merge(const Merge& merge, Database database);
  Result merge(const Merge& merge, Database database, MergeProgress& progress);
  bool has_writes() const { return writes_.count() > 0; }
  Nodes with_keys(Nodes sums) const;  // Of its adds, from a commit that may have had no room for their keys.

  // The commit tests it by value, on the database as it is without the writes.
  Result expect(Condition condition);
  size_t expectations() const { return expected_.size(); }
  bool bears_on(const Condition& condition) const;  // Whether the writes may change its outcome.

  // For each valid lock call that the program makes, so that its next turn begins with those names free.
  void on_lock(const Lock& lock) { reads_.on_lock(lock); }
  // The commit takes it and frees it again, or else fails as `conflict`. Like a read, it outlasts its level.
  Result lock_at_commit(Lock lock);

  // Levels inside the transaction, which itself is level 0. Reads outlast a level that is rolled back.
  size_t level() const { return levels_.size(); }
  void begin_level();
  void commit_level();           // Its writes become those of the level around it.
  void roll_back(size_t level);  // Ends every deeper level, and undoes their writes.

  // The one way to end without a commit: it has only read, and every answer came from a copy that still
  // holds. A leased copy is current. One that follows the log says nothing until its agent has reached the
  // process's whole floor, so find that out first.
  bool has_only_read() const;
  bool stands_here(bool is_at_floor, Restamp restamp) const;

  // Execute these back to back, and the last one's result is the verdict. With none, that is ok.
  std::vector<Command> commit_requests(bool is_at_floor, Restamp restamp);
  // The same with no writes and no conditions: whether all that it has read is still so.
  // If it keeps the turn, then whatever the verdict, only a commit or another Claim ends that.
  enum class Turn { ended, kept };
  std::vector<Command> check_requests(bool is_at_floor, Restamp restamp, Turn turn = Turn::ended);
  // Then it must be checked before the program is shown any outcome, even a rollback.
  bool saw_uncommitted() const { return reads_.saw_uncommitted(); }

  // Ends a try that took that long, and starts the next at level 0. Read the claim, which waits for a turn at
  // what the tries so far have needed, and pass on its answer. Reading an empty Claim gives the turn up.
  // With `restamp`, it leaves out what is still cached, until the fourth try.
  Claim restart(Duration took, std::optional<Restamp> restamp = {});
  wire::Claimed on_claimed(const Result& answer) { return reads_.on_claimed(answer); }
  void start_over();  // The same try, with the same turn.
  std::optional<Claim> claim_again() { return reads_.claim_again(); }

  // For a run, which makes its own commit.
  const client::Writes& writes() const { return writes_; }
  client::ReadSet& reads() { return reads_; }
  const client::ReadSet& reads() const { return reads_; }
  // Its reads must show that. Further reads there then need no answer.
  void on_found_empty(const Key& root) { writes_.on_seen_empty(Span::subtree(root)); }

 private:
  struct Level {
    client::Writes writes;
    size_t expectations = 0;
  };

  template <class Work>
  Result with_overlay(client::Writes& writes, Database database, const Work& work);
  std::vector<Command> requests_for(Commit commit, Restamp restamp);
  bool reads_hold(bool is_at_floor, Restamp restamp) const;

  client::Writes writes_;
  std::vector<Condition> expected_;
  std::vector<LockStep> locks_;
  std::vector<Level> levels_;  // What there was when each began.
  client::ReadSet reads_;
};

}  // namespace larch
