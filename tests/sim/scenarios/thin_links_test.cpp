#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

constexpr uint64_t kMegabit = 1'000'000;
constexpr size_t kMebibyte = 1 << 20;

Duration on_the_wire(size_t bytes, uint64_t bits_per_second) {
  return Duration(8s) * bytes / bits_per_second;
}

// A bystander edits a chart of its own, on the agent that does the large work.
class ThinLinks : public Scenario {
 protected:
  void SetUp() override {
    begin();
    worker = &open(0);
    bystander = &open(0);
    ASSERT_TRUE(call(*worker, Set{large, "small"}).ok());
    edit();
    first_leader_ = &leader();
    terms_led_ = first_leader_->core().counters().terms_led;
  }

  void shape_both_ways(Process& one, Process& other, const Shape& shape) {
    world().network().shape(one, other, shape);
    world().network().shape(other, one, shape);
  }
  void shape_from_servers(Process& one, const Shape& shape) {
    for (ServerProcess& server : world().servers()) {
      if (&server != &one) shape_both_ways(one, server, shape);
    }
  }

  // Returns the longest wait of a call.
  Duration edit() {
    Duration longest{};
    const auto time = [&](const auto& work) {
      const Time began = now();
      EXPECT_TRUE(call(*bystander, work).ok());
      longest = std::max(longest, now() - began);
    };
    time(Lock{{chart_}});
    time(Get{chart_.child(1)});
    time(Increment{chart_.child(1)});
    time(Unlock{{chart_}});
    return longest;
  }
  Duration edit_until(const Pending& done, Duration limit) {
    Duration longest{};
    for (const Time end = now() + limit; !done->has_value() && now() < end && !failed();)
      longest = std::max(longest, edit());
    EXPECT_TRUE(done->has_value() && done->value().ok());
    return longest;
  }
  void expect_no_upheaval() {
    EXPECT_EQ(&leader(), first_leader_);
    EXPECT_EQ(first_leader_->core().counters().terms_led, terms_led_);
    EXPECT_EQ(agent(0).counters().attachments, 1);
  }

  const Key large = Key::of("X", 1);
  Caller* worker = nullptr;
  Caller* bystander = nullptr;

 private:
  const Key chart_ = Key::of("P", 1);
  ServerProcess* first_leader_ = nullptr;
  uint64_t terms_led_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ThinLinks, some_seeds());

TEST_P(ThinLinks, AClinicOnFiveMegabitsWritesAndReadsAMebibyteBesideAnEdit) {
  shape_from_servers(agent(0), {5 * kMegabit, 5ms});
  const Duration limit = 2 * on_the_wire(kMebibyte, 5 * kMegabit);
  EXPECT_LT(edit_until(start(*worker, Set{large, std::string(kMebibyte, 'x')}), limit), 100ms);
  const Pending read = start(*worker, Get{large});
  EXPECT_LT(edit_until(read, limit), 100ms);
  EXPECT_EQ(await(read).value.value_or("").size(), kMebibyte);
  expect_no_upheaval();
}

TEST_P(ThinLinks, ServersFortyMegabitsApartCommitALargeGroupWithoutAnElection) {
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {40 * kMegabit, 1ms});
  const std::string value(950'000, 'x');
  const Atomic group{.updates = {Set{large.child(1), value}, Set{large.child(2), value}}};
  const Duration needed = on_the_wire(2 * value.size(), 40 * kMegabit);
  for (int round = 0; round < 3; ++round)
    EXPECT_LT(edit_until(start(*worker, group), 2 * needed), needed + 100ms);
  expect_no_upheaval();
}

TEST_P(ThinLinks, ServersTenMegabitsAndFiftyMillisecondsApartKeepTheirLeader) {
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {10 * kMegabit, 25ms});
  edit_until(start(*worker, Set{large, std::string(kMebibyte, 'x')}),
             2 * on_the_wire(kMebibyte, 10 * kMegabit));
  expect_no_upheaval();
}

TEST_P(ThinLinks, ServersOnTheWorstLinkThatIsAllowedKeepTheirLeader) {
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {10 * kMegabit, 75ms});
  for (int round = 0; round < 3; ++round)
    edit_until(start(*worker, Set{large, std::string(kMebibyte, 'x')}), 5s);
  expect_no_upheaval();
}

TEST_P(ThinLinks, AClinicOnOneMegabitAndHalfASecondAwayKeepsItsAttachment) {
  shape_from_servers(agent(0), {kMegabit, 250ms});
  edit_until(start(*worker, Set{large, std::string(kMebibyte, 'x')}), 2 * on_the_wire(kMebibyte, kMegabit));
  expect_no_upheaval();
}

TEST_P(ThinLinks, AnEditPassesTheLargeWritesThatWaitForTheLog) {
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {1000 * kMegabit});
  std::vector<Caller*> writers(16);
  std::vector<Pending> writes;
  for (Caller*& writer : writers) writer = &open(1);
  run(100ms);
  for (Caller* writer : writers) {
    writes.push_back(
        start(*writer, Set{large.child(static_cast<int>(writes.size())), std::string(kMebibyte, 'x')}));
    run(2ms);
  }
  EXPECT_LT(edit_until(writes.back(), 1s), 4 * on_the_wire(kMebibyte, 1000 * kMegabit));
  for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
}

TEST_P(ThinLinks, ShortRequestsThatRewriteLargeValuesEnterTheLogAFewAtATime) {
  ASSERT_TRUE(call(*worker, Set{large, std::string(kMebibyte, 'x')}).ok());
  std::vector<Caller*> writers(16);
  for (Caller*& writer : writers) writer = &open(1);
  run(1s);
  leader().stall_store(300ms);
  const uint64_t before = leader().core().counters().requests;
  std::vector<Pending> writes;
  writes.reserve(writers.size());
  for (Caller* writer : writers)
    writes.push_back(start(*writer, SetExtract{.key = large, .value = "y", .first = 1, .last = 1}));
  run(200ms);
  EXPECT_EQ(leader().core().counters().requests - before, 2);
  for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
}

TEST_P(ThinLinks, ALeaderTooFarFromItsFollowersToHoldItsLeaseGivesWayForGood) {
  ServerProcess& distant = leader();
  shape_from_servers(distant, {.delay = 150ms});
  run(3s);
  ServerProcess& successor = leader();
  EXPECT_NE(&successor, &distant);
  for (int round = 0; round < 20; ++round, run(200ms)) EXPECT_LT(edit(), 50ms);
  EXPECT_EQ(&leader(), &successor);
}

TEST_P(ThinLinks, ServersThatAreAllTooFarApartStillWriteAndChangeLeaderEverMoreRarely) {
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {.delay = 150ms});
  for (const Time end = now() + 60s; now() < end && !failed();)
    EXPECT_TRUE(await(start(*worker, Increment{large.child(1)}), 10s).ok());
  uint64_t terms = 0;
  for (size_t number = 0; number < world().setup().servers; ++number)
    terms += world().servers().at(number).core().counters().terms_led;
  EXPECT_LT(terms, 16);
}

TEST_P(ThinLinks, ServersThatAreAllTooFarApartForALeaseAnswerReads) {
  Caller& reader = open(1);
  for (ServerProcess& server : world().servers()) shape_from_servers(server, {.delay = 150ms});
  run(3s);
  for (int dose = 1; dose <= 10; ++dose) {
    ASSERT_TRUE(await(start(*worker, Set{large, std::to_string(dose)}), 20s).ok());
    ASSERT_EQ(await(start(reader, Get{large}), 10s).value, std::to_string(dose));
  }
}

TEST_P(ThinLinks, ALeaderThatCanHoldItsLeaseFromAfarStays) {
  shape_from_servers(leader(), {.delay = 75ms});
  for (int round = 0; round < 10; ++round) edit();
  expect_no_upheaval();
}

}  // namespace
}  // namespace larch::sim
