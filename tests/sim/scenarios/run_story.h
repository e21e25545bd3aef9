#pragma once

#include "sim/m/mumps.h"
#include "sim/scenarios/transaction_story.h"

namespace larch::sim {

class RunStory : public TransactionStory {
 protected:
  using TransactionStory::TransactionStory;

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
  Mumps& job_at(size_t agent, Mumps::Options options = {}) {
    Mumps& job = world().add_client(agent).open_mumps(options);
    run_until([&] { return job.state() == SessionState::live; }, 5s);
    return job;
  }
  static void in_transaction(Mumps& m, const Task& body) {
    m.transaction(Mumps::Restarts::as_needed, [&] {
      body();
      return true;
    });
  }
  static Pending launch(Mumps& job, Mumps::Program program) {
    auto pending = std::make_shared<std::optional<Result>>();
    job.start(std::move(program), into(pending));
    return pending;
  }
  Mumps::Counts finish(Mumps& job, Mumps::Program program) {
    EXPECT_TRUE(await(launch(job, std::move(program))).ok());
    return job.counts();
  }
};

}  // namespace larch::sim
