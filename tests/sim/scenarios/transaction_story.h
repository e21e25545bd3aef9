#pragma once

#include <deque>

#include "sim/actors/transactor.h"
#include "sim/scenarios/scenario.h"

namespace larch::sim {

class TransactionStory : public Scenario {
 protected:
  using Scenario::Scenario;

  // A session, and the transaction that it is running.
  struct Program {
    explicit Program(Caller& own) : caller(own), transactor(own) {}
    Caller& caller;
    Transactor transactor;
  };

  Program& program_at(size_t agent) { return programs_.emplace_back(open(agent)); }
  static Update set(const Key& key, const std::string& value) { return Set{key, value}; }

  static Callback into(const Pending& pending) {
    return [pending](Result result) { *pending = std::move(result); };
  }
  Result read(Program& program, const Read& asked) {
    const auto pending = std::make_shared<std::optional<Result>>();
    program.transactor.read(asked, into(pending));
    return await(pending);
  }
  static Pending start_commit(Program& program, Commit commit, bool in_parts = false) {
    auto pending = std::make_shared<std::optional<Result>>();
    program.transactor.commit(std::move(commit), into(pending), in_parts);
    return pending;
  }
  Result commit(Program& program, std::vector<Update> updates) {
    return await(start_commit(program, {.updates = std::move(updates)}));
  }
  static Pending start_claim(Program& program) {
    auto pending = std::make_shared<std::optional<Result>>();
    program.transactor.claim(1ms, into(pending));
    return pending;
  }
  // Until the process has a copy of its own.
  void cache(Program& program, const Key& key) {
    for (int times = 0; times < 100 && !program.caller.session().try_read(Get{key}); ++times, run(30ms))
      call(program.caller, Get{key});
    ASSERT_TRUE(program.caller.session().try_read(Get{key}));
  }
  std::optional<std::string> value_of(const Key& key) { return call(open(0), Get{key}).value; }

  const Key a = Key::of("E", 1, "a");
  const Key b = Key::of("F", 1, "b");

 private:
  std::deque<Program> programs_;
};

}  // namespace larch::sim
