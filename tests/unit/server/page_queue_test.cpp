#include "server/reads/page_queue.h"

#include <gmock/gmock.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PageQueueTest : public testing::Test {
 protected:
  void add(AttachmentId attachment, int count) {
    for (int i = 0; i < count; ++i) queue_.add(make_job({.attachment = attachment}));
  }
  std::vector<AttachmentId> released() {
    std::deque<ReadJobPtr> jobs;
    queue_.release_into(jobs);
    std::vector<AttachmentId> attachments;
    attachments.reserve(jobs.size());
    for (const ReadJobPtr& job : jobs) attachments.push_back(job->attachment);
    return attachments;
  }

  ScriptedTransport transport_;
  const Options options_{.max_running_pages = 3, .max_running_pages_per_agent = 2};
  wire::Outbox outbox_{transport_};
  Attachments attachments_{outbox_, Term{1}};
  PageQueue queue_{attachments_, options_};
  const wire::ConnectionId busy_connection_ = transport_.accept();
  const AttachmentId busy_ = attachments_.attach({busy_connection_}, wire::Epoch{1});
  const AttachmentId quiet_ = attachments_.attach({transport_.accept()}, wire::Epoch{1});
};

TEST_F(PageQueueTest, AgentsTakeTurnsAndFewPagesRunAtOnce) {
  add(busy_, 100);
  add(quiet_, 2);
  EXPECT_THAT(released(), ElementsAre(busy_, quiet_, busy_));
  EXPECT_THAT(released(), IsEmpty());
  queue_.on_answered(busy_);
  EXPECT_THAT(released(), ElementsAre(quiet_));
  queue_.on_answered(quiet_);
  queue_.on_answered(quiet_);
  EXPECT_THAT(released(), ElementsAre(busy_));
  EXPECT_EQ(queue_.waiting(), 97);
}

TEST_F(PageQueueTest, TheClientsOfOneAgentTakeTurns) {
  add(busy_, 100);
  queue_.add(make_job({.attachment = busy_, .reads = {.route = {7}}}));
  std::deque<ReadJobPtr> jobs;
  queue_.release_into(jobs);
  ASSERT_EQ(jobs.size(), 2);
  EXPECT_EQ(jobs[1]->reads.route, wire::Route{7});
}

TEST_F(PageQueueTest, ATurnIsOnePageOnlyWhileOthersWait) {
  add(busy_, 2);
  std::deque<ReadJobPtr> jobs;
  queue_.release_into(jobs);
  EXPECT_EQ(jobs.at(0)->most_bytes, kPageBytes);
  EXPECT_EQ(jobs.at(1)->most_bytes, kMaxAnswerBytes);
}

TEST_F(PageQueueTest, AnAgentThatTakesNoAnswersHoldsUpOnlyItself) {
  transport_.clogged[busy_connection_] = options_.page_backlog;
  add(busy_, 1);
  add(quiet_, 1);
  EXPECT_THAT(released(), ElementsAre(quiet_));
  transport_.clogged.clear();
  EXPECT_THAT(released(), ElementsAre(busy_));
}

TEST_F(PageQueueTest, ThePagesOfADetachedAgentAreLetGo) {
  transport_.clogged[busy_connection_] = options_.page_backlog;
  add(busy_, 1);
  attachments_.detach(busy_);
  EXPECT_THAT(released(), ElementsAre(busy_));
}

}  // namespace
}  // namespace larch::server
