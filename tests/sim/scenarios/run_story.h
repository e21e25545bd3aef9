#pragma once

#include "sim/actors/runner.h"
#include "sim/scenarios/transaction_story.h"

namespace larch::sim {

class RunStory : public TransactionStory {
 protected:
  // A round trip takes 2 ms on average.
  void begin_with(sim::Setup setup) {
    setup.weather.latency = 667us;
    begin(setup);
    // Some simulated agents share no memory with their clients.
    for (AgentProcess& each : world().agents()) {
      while (!each.lease_table()) {
        each.cut_power();
        each.start();
      }
    }
  }
  Runner& runner_at(size_t agent) {
    Caller& caller = open(agent);
    run_until([&] { return caller.session().state() == SessionState::live; }, 5s);
    return runners_.emplace_back(timeline(), world().clients().back(), caller);
  }
  static Pending launch(Runner& runner, Runner::Program program) {
    auto pending = std::make_shared<std::optional<Result>>();
    runner.start(std::move(program), into(pending));
    return pending;
  }
  Runner::Counts finish(Runner& runner, Runner::Program program) {
    EXPECT_TRUE(await(launch(runner, std::move(program))).ok());
    return runner.counts();
  }

 private:
  std::deque<Runner> runners_;
};

}  // namespace larch::sim
