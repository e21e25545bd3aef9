#include "client_fixture.h"
#include "usage/waits.h"

namespace larch::client {
namespace {

using testing::ElementsAre;

struct Labelled : ClientTest {
  std::vector<std::string> labels_on_requests() {
    std::vector<std::string> labels;
    for (const wire::Request& request : sent<wire::Request>())
      labels.push_back(request.label.value.value_or("-"));
    return labels;
  }
  std::vector<std::string> labels_on_pings(Duration span) {
    std::vector<std::string> labels;
    for (const Instant end = now_ + span; now_ < end; run(1s)) {
      for (const wire::Ping& ping : sent<wire::Ping>()) {
        receive(wire::Pong{.tag = ping.tag});
        for (const wire::Ping::Label& label : ping.labels.value) labels.push_back(label.text);
      }
    }
    return labels;
  }
};

TEST_F(Labelled, EachRequestAppliesUnderTheLabelOfItsCall) {
  start();
  set();
  session_->set_label("never used");
  session_->set_label("ada");
  set();
  set();
  session_->set_label("");
  set();
  session_->set_label("later");
  EXPECT_THAT(labels_on_requests(), ElementsAre("-", "ada", "-", ""));
  receive(wire::Resend{});
  EXPECT_THAT(labels_on_requests(), ElementsAre("-", "ada", "-", ""));
}

TEST_F(Labelled, DeferredWritesOfTwoUsersShareNoBatch) {
  start();
  for (const char* user : {"ada", "ada", "grace"}) {
    session_->set_label(user);
    Command write = Set{key_, user};
    ASSERT_TRUE(session_->try_execute(write, Deferral::yes));
  }
  session_->barrier(record());
  EXPECT_THAT(labels_on_requests(), ElementsAre("ada", "grace"));
}

TEST_F(Labelled, AnIdleSessionsPingsBringItNowAndThen) {
  start();
  EXPECT_THAT(labels_on_pings(10s), ElementsAre());
  session_->set_label("ada");
  EXPECT_THAT(labels_on_pings(12s), ElementsAre("ada", "ada"));
  EXPECT_THAT(numbers_sent(), ElementsAre());
}

TEST_F(Labelled, NoPingTakesALabelPastAQueuedCall) {
  start();
  set();
  session_->set_label("ada");
  EXPECT_THAT(labels_on_pings(3s), ElementsAre());
  reply(1);
  EXPECT_THAT(labels_on_pings(3s), ElementsAre("ada"));
}

TEST_F(Labelled, ALongLabelIsRefused) {
  start();
  session_->set_label(std::string(wire::kMaxLabelBytes, 'a'));
  EXPECT_THROW(session_->set_label(std::string(wire::kMaxLabelBytes + 1, 'b')), Error);
  set();
  EXPECT_THAT(labels_on_requests(), ElementsAre(std::string(wire::kMaxLabelBytes, 'a')));
}

using MeasuredWaits = ClientTest;

TEST_F(MeasuredWaits, EachLastsFromItsFirstCopyAndCachedReadsHaveNone) {
  start();
  set();
  run(300ms);
  receive(wire::Resend{});
  run(200ms);
  reply(1);
  lock();
  run(40ms);
  reply(2);
  for (const bool is_cached : {false, true}) {
    get();
    run(7ms);
    answer(sent<wire::Reads>().back(), {{}}, is_cached);
  }
  run(1s);
  usage::Waits waits;
  for (const wire::Usage& usage : sent<wire::Usage>()) waits.add(usage.waits);
  for (const auto& [wait, took] :
       {std::pair{usage::Wait::commit, 500ms}, {usage::Wait::lock, 40ms}, {usage::Wait::cold_read, 7ms}}) {
    EXPECT_EQ(waits.of(wait).count(), 1U);
    EXPECT_EQ(waits.of(wait).longest(), took);
  }
}

}  // namespace
}  // namespace larch::client
