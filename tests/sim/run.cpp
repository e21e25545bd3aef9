#include "sim/run.h"

#include "sim/faults.h"

namespace larch::sim {
namespace {

void run_world(Timeline& timeline) {
  Setup setup = draw_setup(timeline.random());
  // An upgrade that is not yet confirmed. The copy leaves each seed's other draws as they are.
  if (Random(timeline.random()).one_in(3)) setup.format = kBaseFormat;
  World world(timeline, std::move(setup));
  bool spared = false;
  {
    const Faults faults(world);
    spared = faults.spares_sessions();
    timeline.run_for(timeline.random().between(3s, 16s));
  }
  world.heal();
  timeline.run_for(500ms);
  world.audit();
  if (timeline.failure().empty()) world.audit_leftovers();
  for (const Diary& diary : world.history().diaries()) {
    if (spared && diary.expired_in_use)
      timeline.fail("faults of servers cost session #{} its lease", diary.number);
  }
}

}  // namespace

Verdict run_seed(uint64_t seed, bool tracing) {
  Timeline timeline(seed, tracing);
  run_world(timeline);
  return {timeline.failure(), timeline.fingerprint(), timeline.now(), timeline.tallies()};
}

}  // namespace larch::sim
