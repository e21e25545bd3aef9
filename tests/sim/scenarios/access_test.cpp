#include <random>

#include "base/parts.h"
#include "server/applier.h"
#include "sim/scenarios/scenario.h"
#include "usage/trail.h"

namespace larch::sim {
namespace {

class Accesses : public Scenario {
 protected:
  using Noted = std::set<std::tuple<SessionId, std::string, bool, Key>>;

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agent.cluster = "cluster";
    setup.agent.charts = {Key::of("PAT")};
    begin(setup);
  }

  Noted logged() {
    Noted noted;
    for (const consensus::Entry& entry : world().log().entries()) {
      const state::Entry contents = server::contents_of(entry);
      for_each_part<wire::Visits>(contents, [&](const wire::Visits& visits) {
        for (const std::string& encoded : visits.encoded) {
          const auto visit = codec::decode<usage::Visit>(encoded);
          for (const usage::Touch& touch : visit.touches)
            noted.emplace(visit.session, touch.label, touch.is_write, touch.first);
        }
      });
    }
    return noted;
  }

  // Each call has a label of its own, and few charts make most reads cached ones.
  void use_charts(const std::vector<Caller*>& callers, Duration span) {
    for (const Time end = now() + span; now() < end && !failed(); run(20ms)) {
      Caller& caller = *callers.at(dice_() % callers.size());
      const Key chart = Key::of("PAT", dice_() % 4);
      const bool is_write = dice_() % 8 == 0;
      const std::string label = std::to_string(++calls_);
      const Callback done = [this, &caller, label, is_write, chart](const Result& result) {
        if (result.ok()) touched_.emplace(caller.session().id(), label, is_write, chart);
      };
      caller.session().set_label(label);
      is_write ? caller.execute(Set{chart.child("a"), label}, done)
               : caller.read(Get{chart.child("a")}, done);
    }
  }

  std::mt19937_64 dice_{GetParam()};
  size_t calls_ = 0;
  Noted touched_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Accesses, some_seeds());

TEST_P(Accesses, TheLogGetsExactlyWhatSessionsTouchedThroughCrashesAndCuts) {
  const std::vector<Caller*> callers{&open(0), &open(0), &open(1)};
  for (int round = 0; round < 6; ++round) {
    use_charts(callers, 1s + 10ms * (dice_() % 100));
    Process& victim = round % 2 == 0 ? static_cast<Process&>(leader()) : agent(dice_() % 2);
    isolate(victim);
    use_charts(callers, 1200ms);
    if (round % 3 != 0) {
      victim.kill();
      victim.start();
    }
    world().heal();
    use_charts(callers, 2s);
  }
  // One closes as its leader dies, and the others stay.
  use_charts({callers.front()}, 300ms);
  stop_commits();
  const Pending closed = start(*callers.front(), CloseSession{});
  run(100ms);
  world().heal();
  EXPECT_TRUE(await(closed).ok());
  run(2 * usage::Trail::kPatience);
  EXPECT_GT(touched_.size(), 1000U);
  EXPECT_TRUE(logged() == touched_) << "the record of access differs";
}

}  // namespace
}  // namespace larch::sim
