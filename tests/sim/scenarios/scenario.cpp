#include "sim/scenarios/scenario.h"

#include "base/log.h"

namespace larch::sim {

Setup Scenario::quiet() { return {.clients = 0}; }

void Scenario::begin(const sim::Setup& setup) {
  log::set_level(log::Level::error);
  world_ = std::make_unique<World>(timeline_, setup);
  run(2s);
}

void Scenario::TearDown() {
  if (!world_) return;
  world().heal();
  world().audit();
  if (!failed() && !ends_in_mid_call_) world().audit_leftovers();
  EXPECT_EQ(timeline_.failure(), "");
}

uint64_t Scenario::tally(const std::string& what) const {
  const auto found = timeline_.tallies().find(what);
  return found == timeline_.tallies().end() ? 0 : found->second;
}

uint64_t Scenario::total(uint64_t server::Counters::*counter) {
  uint64_t sum = 0;
  for (ServerProcess& server : world().servers())
    sum += server.running() ? server.core().counters().*counter : 0;
  return sum;
}

ServerProcess& Scenario::leader() {
  if (!run_until([this] { return world().leader() != nullptr; }, 10s)) throw std::runtime_error("no leader");
  return *world().leader();
}

ServerProcess& Scenario::follower(size_t which) {
  return world().servers().at((leader().id().value + which) % world().setup().servers);
}

Caller& Scenario::open(size_t agent) { return world().add_client(agent).open_caller(); }

void Scenario::cut_both_ways(Process& one, Process& other) {
  world().network().cut(one, other);
  world().network().cut(other, one);
}

void Scenario::cut_from_servers(ServerProcess& one) {
  for (ServerProcess& server : world().servers()) {
    if (&server != &one) cut_both_ways(one, server);
  }
}

void Scenario::isolate(Process& process) {
  for (Process* other : world().machines()) cut_both_ways(process, *other);
}

Pending Scenario::start(Caller& caller, const Command& command) {
  auto pending = std::make_shared<std::optional<Result>>();
  caller.execute(command, [pending](Result result) { *pending = std::move(result); });
  return pending;
}

Pending Scenario::start(Caller& caller, const Read& read) {
  auto pending = std::make_shared<std::optional<Result>>();
  caller.read(read, [pending](Result result) { *pending = std::move(result); });
  return pending;
}

Result Scenario::await(const Pending& pending, Duration limit) {
  run_until([&] { return pending->has_value(); }, limit);
  return pending->value_or(Result{Status::unavailable});
}

Duration Scenario::keep_writing(Caller& caller, Duration span) {
  Duration longest{};
  for (const Time end = now() + span; now() < end && !failed(); run(10ms)) {
    const Time began = now();
    EXPECT_EQ(call(caller, Increment{Key::of("N")}).status, Status::ok);
    longest = std::max(longest, now() - began);
  }
  return longest;
}

}  // namespace larch::sim
