#include "sim/actors/actor.h"

namespace larch::sim {

Runner::Program Actor::draw_piece_of_program(std::vector<Lock>& locked) {
  const auto executing = [](Command command) {
    return [command = std::move(command)](Runner& m) { m.execute(command); };
  };
  switch (random_.below(16)) {
    case 0:
    case 1:
    case 2:
      return executing(locked.emplace_back(draw_lock()));
    case 3:
    case 4:
    case 5: {
      if (locked.empty() || random_.one_in(6)) return executing(UnlockAll{});
      const Lock& lock = locked.at(random_.below(locked.size()));
      return executing(Unlock{lock.names, lock.mode});
    }
    case 6:
    case 7:
      return executing(draw_update());
    case 8:
      return random_.one_in(2) ? executing(draw_merge()) : executing(Update(Increment{draw_key()}));
    case 9:
      return [resolution = random_.one_of<Duration>({1us, 1s})](Runner& m) { m.clock(resolution); };
    case 10:
      return [span = random_.spread(100us, 80ms)](Runner& m) { m.compute(span); };
    case 11:
      return [](Runner& m) { m.output(); };
    case 12:
    case 13:
      if (random_.one_in(8)) return executing(Update(Kill{Key::of("R")}));
      return [](Runner& m) { add_record(m, Key::of("R")); };
    default:
      return [read = draw_read()](Runner& m) { m.ask(read); };
  }
}

void Actor::run_program() {
  if (!runner_) {
    runner_ = std::make_unique<Runner>(timeline_, process_, *caller_);
    runner_->lie_once_in(random_.one_of({0, 0, 10}));
  }
  std::vector<Runner::Program> pieces;
  std::vector<Lock> locked;
  for (uint64_t count = random_.between(1, 12); count > 0; --count)
    pieces.push_back(draw_piece_of_program(locked));
  const bool unlocks_in_run = random_.one_in(2);
  runner_->start(
      [pieces, unlocks_in_run](Runner& m) {
        for (const Runner::Program& piece : pieces) piece(m);
        if (unlocks_in_run) m.execute(UnlockAll{});
      },
      counted([this, unlocks_in_run](const Result& result) {
        if (!unlocks_in_run || !result.ok()) caller_->execute(UnlockAll{}, counted());
      }));
}

}  // namespace larch::sim
