// What the end of a try sends, and where in the session's order.
#include "base/overloaded.h"
#include "client/transaction/block.h"
#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using Words = std::vector<std::string>;

class BlockEndings : public ClientTest {
 protected:
  void SetUp() override {
    start({.give_up_after = 1s});
    block_ = std::make_shared<Block>(*session_);
  }

  // Answers until the session is idle, and says what it was asked.
  Words serve() {
    Words asked;
    for (bool is_busy = true; is_busy;) {
      const auto all_reads = sent<wire::Reads>();
      const auto requests = sent<wire::Request>();
      is_busy = !all_reads.empty() || !requests.empty();
      for (const wire::Reads& reads : all_reads) {
        const auto* claim = std::get_if<Claim>(&reads.reads.front());
        const bool asks_if_unwritten = claim != nullptr && !claim->unwritten.empty();
        if (claim != nullptr && !asks_if_unwritten)
          asked.emplace_back(claim->reads.empty() ? "end claim" : "claim");
        answer(reads, {{.flag = asks_if_unwritten}});
      }
      for (const wire::Request& request : requests) {
        const std::string& word = asked.emplace_back(word_for(request.command));
        const bool is_judged = std::holds_alternative<Commit>(request.command);
        reply(request.number.value, is_judged ? verdict_ : Result{.flag = word == "lock" && warns_});
      }
    }
    return asked;
  }
  static std::string word_for(const Command& command) {
    return std::visit(
        Overloaded{
            [](const Lock&) { return "lock"; }, [](const Unlock&) { return "unlock"; },
            [](const UnlockAll&) { return "unlock all"; }, [](const RestoreWarning&) { return "warn"; },
            [](const CloseSession&) { return "close"; },
            [](const Commit& commit) -> const char* { return commit.updates.empty() ? "check" : "commit"; },
            [](const auto&) { return "other"; }},
        command);
  }
  void lock_and_write() {
    block_->execute(Lock{{key_}}, nullptr);
    block_->execute(Increment{key_}, nullptr);
    serve();
  }
  void take(BlockStep step) { block_->take(step, record()); }
  void lock_afresh() {
    session_->execute(UnlockAll{}, nullptr);
    session_->execute(Lock{{key_}}, nullptr);
  }

  std::shared_ptr<Block> block_;
  Result verdict_;
  bool warns_ = false;
};

TEST_F(BlockEndings, OnlyTheCommitWaitsForTheSizesOfSplicedValues) {
  for (int64_t order = 0; order < 500; ++order) {
    Command splice = Update(SetExtract{.key = Key::of("ORD", order), .value = "x"});
    const std::optional<Result> result = block_->try_execute(splice);
    ASSERT_TRUE(result && result->ok()) << order;
  }
  take(BlockStep::commit);
  EXPECT_THAT(sent<wire::Request>(), ElementsAre());
}

TEST_F(BlockEndings, ACommitsUnlockComesBeforeLaterCalls) {
  lock();
  block_->execute(Set{key_, ""}, nullptr);
  block_->execute(Unlock{{key_}}, nullptr);
  serve();
  take(BlockStep::commit);
  lock_afresh();
  EXPECT_THAT(serve(), ElementsAre("commit", "unlock", "unlock all", "lock"));
}

TEST_F(BlockEndings, SoDoesThatOfEveryFailureThatWaitsForItsTurn) {
  verdict_ = {Status::conflict};
  for (const BlockStep step :
       {BlockStep::undo_level, BlockStep::roll_back, BlockStep::commit, BlockStep::retry}) {
    block_ = std::make_shared<Block>(*session_);
    session_->execute(UnlockAll{}, nullptr);
    if (step == BlockStep::undo_level) take(BlockStep::begin_level);
    lock_and_write();
    block_->read(Get{Key::of("B")}, nullptr);
    take(step);
    lock_afresh();
    Words asked = serve();
    std::erase_if(asked, [](const std::string& word) { return word == "commit" || word == "claim"; });
    EXPECT_THAT(asked, ElementsAre("unlock", "unlock all", "lock")) << static_cast<int>(step);
  }
}

TEST_F(BlockEndings, OnlyACommitEndsAWarning) {
  warns_ = true;
  verdict_ = {Status::conflict};
  for (const Words& expected : {Words{"commit", "warn", "unlock"}, Words{"commit", "unlock"}}) {
    lock_and_write();
    block_->give_back({{key_}}, nullptr);
    take(BlockStep::commit);
    EXPECT_EQ(serve(), expected);
    take(BlockStep::retry);
    verdict_ = {};
  }
}

TEST_F(BlockEndings, AnUndoneLevelLeavesTheWarningThoughTheRestCommits) {
  warns_ = true;
  block_->execute(Set{Key::of("B"), ""}, nullptr);
  take(BlockStep::begin_level);
  lock_and_write();
  block_->give_back({{key_}}, nullptr);
  take(BlockStep::undo_level);
  take(BlockStep::commit);
  EXPECT_THAT(serve(), ElementsAre("warn", "unlock", "commit"));
}

TEST_F(BlockEndings, SoDoesACloseInMidTry) {
  warns_ = true;
  lock_and_write();
  session_->execute(CloseSession{}, nullptr);
  EXPECT_THAT(serve(), ElementsAre("warn", "close"));
}

TEST_F(BlockEndings, OneThatTimesOutIsToldAtOnceAndKeepsItsPlace) {
  warns_ = true;
  lock_and_write();
  block_->give_back({{key_}}, nullptr);
  take(BlockStep::commit);
  session_->execute(UnlockAll{}, nullptr);
  run(1100ms);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
  EXPECT_THAT(serve(), ElementsAre("commit", "warn", "unlock", "unlock all"));
}

TEST_F(BlockEndings, AFailureKeepsAnEarlierLockThatWasUnlockedInAScopeOfItsName) {
  lock();
  lock_and_write();
  block_->execute(Unlock{{key_}}, nullptr);
  block_->give_back({{key_}}, nullptr);
  take(BlockStep::roll_back);
  EXPECT_THAT(serve(), ElementsAre());
}

TEST_F(BlockEndings, AnUnlockOfNothingFreesNoLaterLock) {
  lock_and_write();
  block_->execute(Unlock{{key_}}, nullptr);
  block_->give_back({{key_}}, nullptr);
  block_->execute(Lock{{key_}}, nullptr);
  take(BlockStep::commit);
  EXPECT_THAT(serve(), ElementsAre("commit"));
  session_->execute(Unlock{{key_}}, nullptr);
  EXPECT_THAT(serve(), ElementsAre("unlock"));
}

TEST_F(BlockEndings, AWriteBehindTheSessionsOwnFailedLockIsAborted) {
  lock();
  block_->execute(Set{key_, ""}, record());
  reply(numbers_sent().at(0), {Status::lock_timeout});
  take(BlockStep::commit);
  EXPECT_THAT(serve(), ElementsAre());
  EXPECT_THAT(statuses_, ElementsAre(Status::lock_timeout, Status::aborted, Status::aborted));
}

TEST_F(BlockEndings, SoIsOneBehindAFailureThatHasComeButIsUnread) {
  const auto ticket = std::make_shared<int>();
  session_->queue().add(Command(Lock{{key_}}), nullptr, {.ticket = ticket});
  reply(numbers_sent().at(0), {Status::lock_timeout});
  Command write = Set{key_, ""};
  ASSERT_FALSE(block_->try_execute(write));
  block_->execute(write, record());
  run();
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted));
}

TEST_F(BlockEndings, AWriteThatFailedOnStaleReadsIsAConflict) {
  lock_and_write();
  block_->execute(Set{Key::of("not a name"), ""}, nullptr);
  verdict_ = {Status::conflict};
  take(BlockStep::commit);
  EXPECT_THAT(serve(), ElementsAre("check", "unlock"));
  EXPECT_THAT(statuses_, ElementsAre(Status::conflict));
}

TEST_F(BlockEndings, ACheckInMidTryLeavesTheClaimToTheEnding) {
  lock_and_write();
  take(BlockStep::retry);
  lock_and_write();
  take(BlockStep::check);
  const wire::Request check = sent<wire::Request>().at(0);
  reply(check.number.value);
  take(BlockStep::roll_back);
  EXPECT_THAT(serve(), ElementsAre("unlock", "end claim"));
  EXPECT_TRUE(std::get<Commit>(check.command).keeps_turn.value);
}

TEST_F(BlockEndings, AHoldThatNoClaimCoversIsLockedOnceItsCommitHasMetAHolder) {
  const Commit hold{.locks = {BriefLock{{{key_}}}}};
  verdict_ = {.status = Status::conflict, .number = kLockIsTaken};
  for (const BlockStep step : {BlockStep::commit, BlockStep::give_up}) {
    block_ = std::make_shared<Block>(*session_);
    block_->execute(hold, nullptr);
    block_->execute(Increment{key_}, nullptr);
    take(step);
    take(BlockStep::retry);
    serve();
    block_->execute(hold, nullptr);
    take(BlockStep::roll_back);
    EXPECT_THAT(serve(), testing::Contains("lock"));
  }
}

}  // namespace
}  // namespace larch::client
