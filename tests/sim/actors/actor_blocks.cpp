#include "sim/actors/actor.h"

namespace larch::sim {

// The first call's answer also settles what earlier actions gave up, so that the counts stand still.
void Actor::use_block() {
  const std::vector<Lock> locks{draw_lock(), draw_lock()};
  block_user_ = std::make_unique<BlockUser>(timeline_, *caller_, draw_block(locks));
  caller_->execute(
      random_.one_in(3) ? Command(locks.front()) : UnlockAll{}, counted([this](const Result& first) {
        if (!first.ok()) return;
        const Callback unlock =
            counted([this](const Result& /*none*/) { caller_->execute(UnlockAll{}, counted()); });
        block_user_->run([unlock] { unlock({}); });
      }));
}

BlockUser::Program Actor::draw_block(const std::vector<Lock>& locks) {
  BlockUser::Program program;
  const auto odds_of_wait = random_.one_of<uint64_t>({0, 1, 3});
  const auto add = [&](auto call) {
    program.steps.push_back({std::move(call), random_.one_in(odds_of_wait)});
  };
  const auto end_level = [&] { add(random_.one_of({BlockStep::keep_level, BlockStep::undo_level})); };
  size_t levels = 0;
  for (uint64_t steps = random_.between(1, 10); steps > 0; --steps) {
    const Lock& lock = locks[random_.below(locks.size())];
    switch (random_.below(12)) {
      case 0:
        add(Command(lock));
        break;
      case 1:
        add(Command(Unlock{lock.names, lock.mode}));
        break;
      case 2:
        add(BlockStep::begin_level);
        ++levels;
        break;
      case 3:
        levels > 0 ? end_level() : add(BlockStep::check);
        levels -= std::min<size_t>(levels, 1);
        break;
      case 4:
        add(Command(Increment{Key::of("A", 1, 1)}));
        break;
      case 5:
      case 6:
      case 7:
        add(Command(draw_update()));
        break;
      default:
        add(draw_read());
    }
  }
  for (; levels > 0; --levels) end_level();
  add(random_.one_in(4) ? random_.one_of({BlockStep::roll_back, BlockStep::give_up}) : BlockStep::commit);
  if (random_.one_in(4)) program.behind = locks[random_.below(locks.size())];
  return program;
}

}  // namespace larch::sim
