// Random blocks on a real session, whose calls are made without waiting for the earlier ones.
#include "client/transaction/block.h"

#include "client/walk.h"
#include "unit/client/client_fixture.h"
#include "unit/client/tree_model.h"

namespace larch::client {
namespace {

using model::apply_to;
using model::Tree;

class Blocks : public ClientTest, protected model::Calls {
 protected:
  using Counts = std::array<int, 3>;  // Of the locks on ^L(0) to ^L(2).
  struct State {
    Tree tree;
    Counts locks{};
  };

  void SetUp() override {
    start();
    block_ = std::make_shared<Block>(*session_);
  }

  // Plays the cluster, for one exchange. Returns whether there was any.
  bool serve() {
    const auto all_reads = sent<wire::Reads>();
    const auto requests = sent<wire::Request>();
    for (const wire::Reads& reads : all_reads) {
      std::vector<Result> results;
      for (const Read& read : reads.reads) {
        const auto* claim = std::get_if<Claim>(&read);
        if (claim != nullptr && !claim->unwritten.empty()) {
          results.push_back({.flag = !doubts_ || below(2) == 0});
          continue;
        }
        if (claim != nullptr) claims_.push_back(*claim);
        results.push_back(claim != nullptr ? Result() : model::answer_of(stored_.tree, read));
      }
      answer(reads, std::move(results));
    }
    for (const wire::Request& request : requests) reply(request.number.value, apply(request.command));
    exchanges_ += all_reads.size() + (requests.empty() ? 0 : 1);
    return !all_reads.empty() || !requests.empty();
  }
  void serve_all() {
    while (serve()) continue;
  }
  Result apply(const Command& command) {
    const auto count = [&](const auto& call, int by) {
      for (const Key& name : call.names) stored_.locks.at(std::stoul(name.last_subscript())) += by;
    };
    if (const auto* lock = std::get_if<Lock>(&command)) count(*lock, 1);
    if (const auto* unlock = std::get_if<Unlock>(&command)) count(*unlock, -1);
    if (const auto* batch = std::get_if<Batch>(&command)) {
      for (const Unlock& unlock : batch->unlocks) count(unlock, -1);
    }
    const auto* commit = std::get_if<Commit>(&command);
    if (commit != nullptr && !commit->keeps_turn.value && verdict_ != Status::ok) return {verdict_};
    for (const Update& update : updates_of(command)) apply_to(stored_.tree, update);
    return {};
  }

  Callback expecting(Result expected) {
    ++unanswered_;
    return [this, expected = std::move(expected)](const Result& result) {
      EXPECT_EQ(result.status, expected.status);
      EXPECT_TRUE(result.value == expected.value || !result.ok());
      EXPECT_EQ(result.number, expected.number);
      EXPECT_EQ(result.key, expected.key);
      --unanswered_;
    };
  }
  void take(BlockStep step, Status expected = Status::ok) { block_->take(step, expecting({expected})); }

  void make_any_call(std::vector<State>& levels) {
    State& inside = levels.back();
    const auto name = static_cast<size_t>(below(inside.locks.size()));
    const Key lock = Key::of("L", name);
    if (const int64_t kind = below(16); kind < 5) {
      const Update update = any_update();
      apply_to(inside.tree, update);
      const bool has_sum = std::holds_alternative<Increment>(update);
      block_->execute(update,
                      expecting(has_sum ? model::answer_of(inside.tree, Get{key_of(update)}) : Result()));
    } else if (kind == 5) {
      const Merge merge = any_merge();
      apply_to(inside.tree, merge);
      block_->execute(merge, expecting({}));
    } else if (kind == 6) {
      levels.push_back(State(inside));
      take(BlockStep::begin_level);
    } else if (kind == 7 && levels.size() > 1) {
      const bool keeps = below(2) == 0;
      levels.erase(levels.end() - (keeps ? 2 : 1));
      take(keeps ? BlockStep::keep_level : BlockStep::undo_level);
    } else if (kind == 8 && inside.locks.at(name) >= before_.locks.at(name)) {
      ++inside.locks.at(name);
      block_->execute(Lock{{lock}}, expecting({}));
    } else if (kind == 9 && inside.locks.at(name) > 0) {
      --inside.locks.at(name);
      block_->execute(Unlock{{lock}}, expecting({}));
    } else if (const Read read = any_read(); !std::holds_alternative<Page>(read)) {
      block_->read(read, expecting(model::answer_of(inside.tree, read)));
    }
  }

  State stored_;
  State before_;
  Status verdict_ = Status::ok;
  bool doubts_ = false;  // The leader is not always sure that a span is unwritten.
  std::vector<Claim> claims_;
  int unanswered_ = 0;
  size_t exchanges_ = 0;
  std::shared_ptr<Block> block_;
};

TEST_F(Blocks, PipelinedCallsActInOrderAndAllOrNoneApply) {
  doubts_ = true;
  for (int round = 0; round < 1500 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    std::vector<State> levels = {before_};
    levels[0].tree[key_.bytes] = "";
    block_->execute(Set{key_, ""}, expecting({}));
    for (int call = 0; call < 25; ++call) {
      make_any_call(levels);
      if (below(4) == 0) serve();
    }
    for (; levels.size() > 1; levels.erase(levels.end() - 2)) take(BlockStep::keep_level);
    const int64_t ending = below(4);
    verdict_ = ending == 0 ? Status::conflict : Status::ok;
    ending == 1 ? take(BlockStep::roll_back) : take(BlockStep::commit, verdict_);
    if (ending > 1) before_ = levels[0];
    // It is behind the commit, wherever that has got to.
    const Read read = Query{any_key()};
    session_->read(read, expecting(model::answer_of(before_.tree, read)));
    if (ending == 0) take(BlockStep::retry);
    serve_all();

    ASSERT_EQ(unanswered_, 0);
    ASSERT_EQ(stored_.tree, before_.tree);
    // The session counts a repeated lock by itself.
    for (size_t name = 0; name < before_.locks.size(); ++name)
      ASSERT_EQ(stored_.locks.at(name) > 0, before_.locks.at(name) > 0);
    if (ending > 0) block_ = std::make_shared<Block>(*session_);
  }
}

TEST_F(Blocks, ARunOfReadsAndIncrementsSharesOneTripAndOneCheck) {
  for (int i = 0; i < 50; ++i) {
    block_->read(Get{Key::of("A", i)}, expecting({}));
    block_->execute(Increment{Key::of("N", i)}, expecting({.value = "1"}));
  }
  serve_all();
  EXPECT_EQ(unanswered_, 0);
  EXPECT_EQ(exchanges_, 2);
}

TEST_F(Blocks, ALargeCommitKeepsItsPlaceBehindARead) {
  block_->read(Get{key_}, nullptr);
  for (int i = 0; i < 8; ++i)
    block_->execute(Set{Key::of("B", i), std::string(kMaxValueBytes, 'x')}, nullptr);
  take(BlockStep::commit);
  session_->execute(Kill{Key::of("B")}, expecting({}));
  serve_all();
  EXPECT_EQ(unanswered_, 0);
  EXPECT_TRUE(stored_.tree.empty());
}

TEST_F(Blocks, ARetryClaimsWhatWasReadAndARollbackGivesThatUp) {
  verdict_ = Status::conflict;
  block_->execute(Increment{key_}, nullptr);
  take(BlockStep::commit, Status::conflict);
  take(BlockStep::retry);
  serve_all();
  block_->drop();
  serve_all();
  ASSERT_EQ(claims_.size(), 2);
  EXPECT_THAT(claims_[0].reads, testing::ElementsAre(Span::node(key_)));
  EXPECT_TRUE(claims_[1].reads.empty());
}

TEST_F(Blocks, ARetryClaimsAgainAfterALockUnlessItHasRead) {
  verdict_ = Status::conflict;
  block_->execute(Increment{key_}, nullptr);
  take(BlockStep::commit, Status::conflict);
  take(BlockStep::retry);
  for (const int name : {0, 1}) {
    block_->execute(Lock{{Key::of("L", name)}}, expecting({}));
    serve_all();
    block_->read(Get{key_}, expecting({}));
    serve_all();
    ASSERT_EQ(claims_.size(), 2);
    EXPECT_EQ(claims_[1].reads, claims_[0].reads);
  }
  EXPECT_EQ(unanswered_, 0);
}

TEST_F(Blocks, WhatHasAppliedCannotBeRetried) {
  block_->execute(Increment{key_}, nullptr);
  take(BlockStep::commit);
  take(BlockStep::retry, Status::invalid);
  block_->execute(Increment{key_}, nullptr);
  take(BlockStep::commit, Status::invalid);
  serve_all();
  EXPECT_EQ(unanswered_, 0);
  EXPECT_EQ(stored_.tree.at(key_.bytes), "1");
}

TEST_F(Blocks, AnUnlockWaitsForTheCommitAndAScopesEndGivesBackOnlyOnce) {
  const std::vector<Key> names = {Key::of("L", 0)};
  session_->execute(Lock{names}, nullptr);
  block_->execute(Lock{names}, nullptr);
  block_->execute(Lock{{Key::of("L", 1)}}, nullptr);
  block_->give_back({{Key::of("L", 1)}}, expecting({}));
  serve_all();
  EXPECT_EQ(stored_.locks, (Counts{1, 1, 0}));
  take(BlockStep::roll_back);
  block_->give_back({names}, expecting({}));
  serve_all();
  EXPECT_EQ(stored_.locks, (Counts{1, 0, 0}));
  EXPECT_EQ(unanswered_, 0);
}

TEST_F(Blocks, AWalkEndsWithTheWritesThatItShows) {
  take(BlockStep::begin_level);
  block_->execute(Set{key_, ""}, nullptr);
  AsyncWalk walk(block_, {.root = key_});
  take(BlockStep::undo_level);
  walk.next(expecting({Status::invalid}));
  serve_all();
  EXPECT_EQ(unanswered_, 0);
}

}  // namespace
}  // namespace larch::client
