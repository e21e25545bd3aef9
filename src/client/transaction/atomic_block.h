#pragma once

#include <map>
#include <memory>

#include "client/async_client.h"
#include "client/transaction/unsent_updates.h"

namespace larch {

// Reads and writes that take effect as if at one instant. The writes are held back until commit(). Each read
// sees those made before it, and all that it learns from the database becomes a condition of the commit.
// Make it with std::make_shared. It is used on the client's loop, and only while the session exists.
// A callback may run inside the call that it answers.
class AtomicBlock : public std::enable_shared_from_this<AtomicBlock> {
 public:
  explicit AtomicBlock(AsyncSession& session) : session_(session.lasting()) {}

  // Takes an Update, or an Atomic, whose conditions see the earlier writes. A same_answer, and those of an
  // Atomic with no updates, are about the database before the block.
  // One that is refused also fails the commit, so that the others never apply without it.
  Result write(Command command);
  Result refuse(const Error& error);  // The same, for a write that could not even be made into a Command.
  size_t writes() const { return unsent_.updates().size(); }

  void read(Read read, Callback done) { read_after(writes(), std::move(read), std::move(done)); }
  // Sees only the block's first `writes` updates, as each page of one walk must.
  void read_after(size_t writes, Read read, Callback done);

  // Takes its place in the session's order now. Once every read is answered, it sends the block as one
  // Atomic, and gives its result. It fails if the session failed a read. This ends the block. Like any call,
  // it goes on with no callback if the session is destroyed meanwhile.
  void commit(Callback done);

 private:
  struct Unasked {
    Read read;
  };

  Callback unless_silenced(Callback done);
  std::variant<Result, Unasked> evaluate(size_t writes, const Read& read);
  void pursue(size_t writes, Read read, Callback done, bool is_first);
  void learn(const Read& read, Result answer);
  void add(Command command);
  void require(Condition condition, bool sees_writes);
  Command group();
  Callback renumbering(Callback done) const;

  AsyncSession& session_;
  client::UnsentUpdates unsent_;
  std::vector<Condition> expected_;
  std::vector<size_t> tested_here_;  // The positions of the conditions that are left out of `expected_`.
  std::vector<Condition> observed_;
  std::map<std::string, Result> answers_;  // The database's, by the encoded read.
  size_t nodes_observed_ = 0;
  size_t unanswered_ = 0;
  std::optional<Result> failure_;
  bool ended_ = false;
};

}  // namespace larch
