#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "sim/world.h"

namespace larch::sim {

// A call whose answer may be yet to come.
using Pending = std::shared_ptr<std::optional<Result>>;

// A scripted story in a World with the product's settings. All the simulator's checks watch it, and it ends
// with their audit. Each story is told with several seeds, which vary timing and clocks.
class Scenario : public testing::TestWithParam<uint64_t> {
 protected:
  explicit Scenario(uint64_t seed = GetParam())
      : timeline_(seed, std::getenv("LARCH_SIM_TRACE") != nullptr) {}

  // Two agents and no clients.
  static sim::Setup quiet();

  void begin(const sim::Setup& setup = quiet());
  void TearDown() override;
  void end_in_mid_call() { ends_in_mid_call_ = true; }  // So an agent need not have forgotten every call.

  Timeline& timeline() { return timeline_; }
  World& world() { return *world_; }
  Time now() const { return timeline_.now(); }
  bool failed() const { return !timeline_.failure().empty(); }  // Time then stands still.
  void run(Duration span) { timeline_.run_for(span); }
  bool run_until(const std::function<bool()>& done, Duration limit) {
    return timeline_.run_until(done, limit);
  }
  uint64_t tally(const std::string& what) const;
  uint64_t total(uint64_t server::Counters::*counter);  // Over the servers that run.

  ServerProcess& leader();  // Waits for one.
  ServerProcess& follower(size_t which = 0);
  AgentProcess& agent(size_t number) { return world().agents().at(number); }
  Caller& open(size_t agent);  // In a process of its own.
  void isolate(Process& process);
  void cut_both_ways(Process& one, Process& other);
  void cut_from_servers(ServerProcess& one);
  void stop_commits() { cut_from_servers(leader()); }

  static Pending start(Caller& caller, const Command& command);
  static Pending start(Caller& caller, const Read& read);
  // `unavailable` if no answer comes in time.
  Result await(const Pending& pending, Duration limit = 5s);
  Result call(Caller& caller, const Command& command) { return await(start(caller, command)); }
  Result call(Caller& caller, const Read& read) { return await(start(caller, read)); }
  // For use while nothing commits, so that only escrow can answer.
  bool is_told(Caller& caller, const Command& command) { return await(start(caller, command), 40ms).ok(); }
  // Increments again and again for this long, and returns the longest wait.
  Duration keep_writing(Caller& caller, Duration span);

 private:
  Timeline timeline_;
  std::unique_ptr<World> world_;
  bool ends_in_mid_call_ = false;
};

inline auto some_seeds() {
  const char* asked = std::getenv("LARCH_SIM_SEEDS");
  return testing::Range<uint64_t>(1, 1 + (asked != nullptr ? std::stoull(asked) : 5));
}
inline auto one_seed() { return testing::Values<uint64_t>(1); }
inline Lock lock_now(const Key& name) { return {{name}, LockMode::exclusive, 0ms}; }

}  // namespace larch::sim
