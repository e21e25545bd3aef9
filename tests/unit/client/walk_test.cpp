#include "client/walk.h"

#include "client/transaction/block.h"
#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Walks : public ClientTest {
 protected:
  void SetUp() override {
    start();
    walk_.emplace(*session_, Page{.root = key_});
    walk_->next(record());
  }
  // Returns the page that was asked for.
  Page answer_page(Result result) {
    const wire::Reads reads = sent<wire::Reads>().at(0);
    answer(reads, {std::move(result)});
    return std::get<Page>(reads.reads.at(0));
  }
  Result more_after(int subscript) const { return {.flag = true, .key = key_.child(subscript)}; }
  ViewId view_closed() { return std::get<CloseView>(sent<wire::Request>().back().command).view; }

  std::optional<AsyncWalk> walk_;
};

TEST_F(Walks, OnePageNeedsNoView) {
  answer_page({});
  EXPECT_THAT(statuses_, ElementsAre(Status::ok));
  EXPECT_THAT(numbers_sent(), IsEmpty());
}

TEST_F(Walks, ALongOneStartsAgainOnAViewAndReadsAhead) {
  answer_page(more_after(1));
  EXPECT_THAT(results_, IsEmpty());
  reply(1, {.number = 40});
  const Page first = answer_page(more_after(2));
  EXPECT_EQ(first.view, ViewId{40});
  EXPECT_TRUE(first.after.empty());
  EXPECT_EQ(answer_page({}).after, key_.child(2));
  EXPECT_EQ(view_closed(), ViewId{40});
  walk_->next(record());
  EXPECT_THAT(results_, ElementsAre(more_after(2), Result{}));
}

TEST_F(Walks, ALostViewIsFinal) {
  answer_page(more_after(1));
  reply(1, {.number = 40});
  answer_page({Status::view_lost});
  walk_->next(record());
  EXPECT_THAT(statuses_, ElementsAre(Status::view_lost, Status::view_lost));
  EXPECT_THAT(sent<wire::Reads>(), IsEmpty());
}

TEST_F(Walks, AFailureInABlockIsFinal) {
  answer_page({});
  walk_.emplace(std::make_shared<Block>(*session_), Page{.root = key_});
  walk_->next(record());
  answer_page({Status::unavailable});
  walk_->next(record());
  EXPECT_THAT(sent<wire::Reads>(), IsEmpty());
  EXPECT_THAT(statuses_, ElementsAre(Status::ok, Status::unavailable, Status::unavailable));
}

TEST_F(Walks, AViewThatOpensAfterTheWalkEndedIsClosed) {
  answer_page(more_after(1));
  walk_.reset();
  reply(1, {.number = 40});
  EXPECT_EQ(view_closed(), ViewId{40});
  EXPECT_THAT(results_, IsEmpty());
}

using WalksInAnOutage = ClientTest;

TEST_F(WalksInAnOutage, APageThatTimedOutWithNobodyWaitingIsAskedForAgain) {
  start({.give_up_after = 1s});
  AsyncWalk walk(*session_, Page{.root = key_});
  answer(sent<wire::Reads>().at(0), {{.flag = true, .key = key_.child(1)}});
  reply(1, {.number = 40});
  run(1100ms);
  sent<wire::Reads>();
  walk.next(record());
  answer(sent<wire::Reads>().at(0), {{}});
  EXPECT_THAT(statuses_, ElementsAre(Status::ok));
}

}  // namespace
}  // namespace larch::client
