// The actions of a program that runs ahead of the cluster: deferred writes, and locks within locks.
#include "sim/actors/actor.h"

namespace larch::sim {

void Actor::pause(Duration longest, const Task& then) {
  process_.after(random_.spread(20us, longest),
                 [woken = counted([then](const Result& /*none*/) { then(); })] { woken({}); });
}

void Actor::run_ahead() {
  const std::optional<Key> hot = workload_.hot_locks > 0
                                     ? std::optional(Key::of("H", random_.between(1, workload_.hot_locks)))
                                     : std::nullopt;
  const Key root = hot.value_or(Key::of("A", random_.between(1, 3)));
  if (random_.one_in(3)) {
    return defer_calls(hot, random_.between(1, 12), [this] {
      if (!random_.one_in(4)) caller_->barrier(counted());
    });
  }
  const Lock lock{{root}, LockMode::exclusive, 500ms};
  caller_->execute(lock, counted([this, hot, root, lock](const Result& result) {
                     if (!result.ok()) return;
                     defer_calls(hot, random_.between(0, 5),
                                 [this, root, lock] { nest_locks(root, {lock}, random_.between(0, 6)); });
                   }));
}

// NOLINTBEGIN(misc-no-recursion): a few steps deep.
void Actor::defer_calls(const std::optional<Key>& hot, uint64_t calls, const Task& then) {
  if (calls == 0) return then();
  const Task rest = [this, hot, calls, then] { defer_calls(hot, calls - 1, then); };
  const Callback next =
      counted([this, rest](const Result& /*checked*/) { random_.one_in(4) ? pause(20ms, rest) : rest(); });
  if (random_.one_in(2)) {
    const Read read = hot ? draw_hot_read(*hot) : draw_read();
    return caller_->read(read, next);
  }
  constexpr int64_t kBeyondAnyValue = 2 * kMaxValueBytes;
  const Command failing = Update(SetExtract{draw_key(), "x", kBeyondAnyValue, kBeyondAnyValue});
  const Command group = Atomic{.updates = {draw_update(), draw_update()}};
  const Command write = hot ? draw_hot_write(*hot) : draw_write();
  caller_->defer(random_.one_in(150) ? failing : random_.one_in(10) ? group : write, next);
}

// It frees them in any order, so that some outlive their cover.
void Actor::nest_locks(const Key& root, std::vector<Lock> held, uint64_t steps) {
  if (held.empty() || caller_->ended()) return caller_->barrier(counted());
  const auto go_on = [this, root, steps](const std::vector<Lock>& now_held) {
    const Task rest = [this, root, now_held, steps] {
      nest_locks(root, now_held, steps - std::min<uint64_t>(steps, 1));
    };
    random_.one_in(3) ? pause(100ms, rest) : defer_calls({}, random_.below(2), rest);
  };
  if (steps > 0 && !random_.one_in(3)) {
    const Key child = root.child(random_.between(1, 2));
    Lock lock{{random_.one_of({root, child, child, child.child(1)})},
              random_.one_in(4) ? LockMode::shared : LockMode::exclusive,
              20ms};
    if (random_.one_in(6)) lock.names.push_back(child);
    return caller_->execute(lock, counted([held, lock, go_on](const Result& result) mutable {
                              if (result.ok()) held.push_back(lock);
                              go_on(held);
                            }));
  }
  const auto chosen = held.begin() + static_cast<ptrdiff_t>(random_.below(held.size()));
  const Command unlock = random_.one_in(20) ? Command(UnlockAll{}) : Unlock{chosen->names, chosen->mode};
  held.erase(chosen);
  const Callback freed = counted([this, held, go_on](const Result& result) {
    result.ok() || result.status == Status::outcome_unknown ? go_on(held) : release(UnlockAll{}, [] {});
  });
  random_.one_in(4) ? caller_->execute(unlock, freed) : caller_->defer(unlock, freed);
}
// NOLINTEND(misc-no-recursion)

}  // namespace larch::sim
