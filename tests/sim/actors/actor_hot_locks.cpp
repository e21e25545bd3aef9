// The actions around a few hot locks: lock a node, read it, write it and unlock, while others use it
// unlocked.
#include "sim/actors/actor.h"

namespace larch::sim {

void Actor::use_hot_node() {
  if (workload_.tangle_odds != 0 && random_.one_in(workload_.tangle_odds))
    return tangle(random_.between(2, 4));
  Key node = Key::of("H", random_.between(1, workload_.hot_locks));
  if (random_.one_in(10)) node = random_.one_in(3) ? node.parent() : node.child(1);
  random_.one_in(workload_.meddle_odds) ? meddle(node, random_.between(1, 6))
                                        : queue_for(node, random_.between(1, 4));
}

// NOLINTBEGIN(misc-no-recursion): a few steps deep, and only while a cache answers.
void Actor::queue_for(const Key& node, uint64_t turns) {
  if (turns == 0 || caller_->ended()) return;
  Lock lock{.names = {node}, .mode = random_.one_in(6) ? LockMode::shared : LockMode::exclusive};
  if (random_.one_in(20)) lock.names.push_back(Key::of("H", random_.between(1, 3)));
  if (random_.one_in(2)) lock.timeout = random_.one_of({0ms, 5ms, 50ms, 300ms, 500ms, 5000ms});
  const Task next = [this, node, turns] {
    if (random_.one_in(4)) meddle(node, 1);  // Whatever came with the lock must not outlast it unleased.
    queue_for(node, turns - 1);
  };
  if (random_.one_in(8)) {
    caller_->execute(lock, counted());
    caller_->read(draw_hot_read(node), counted());
    caller_->execute(draw_hot_write(node), counted());
    release(Unlock{lock.names, lock.mode}, next);
  } else {
    caller_->execute(lock, counted([this, lock, next](const Result& result) {
                       result.ok() ? take_turn(lock, next) : next();
                     }));
  }
  if (random_.one_in(10)) cancel_soon();
}

// Nests locks in any order, and mostly with no timeout, so that only the referee's rulings end some waits.
void Actor::tangle(uint64_t locks) {
  if (locks == 0 || caller_->ended()) return release(UnlockAll{}, [] {});
  Lock lock{.mode = random_.one_in(3) ? LockMode::shared : LockMode::exclusive};
  do {
    const Key node = Key::of("H", random_.between(1, 3));
    lock.names.push_back(random_.one_in(8)   ? node.parent()
                         : random_.one_in(2) ? node
                                             : node.child(random_.between(1, 2)));
  } while (random_.one_in(3));
  if (random_.one_in(6)) lock.timeout = 500ms;
  caller_->execute(
      lock, counted([this, locks](const Result& result) {
        const Callback next =
            counted([this, left = result.ok() ? locks - 1 : 0](const Result& /*none*/) { tangle(left); });
        process_.after(random_.spread(1ms, workload_.think), [next] { next({}); });
      }));
}

void Actor::take_turn(const Lock& lock, const Task& then) {
  const Key& node = lock.names.front();
  const Task unlock = [this, lock, then] {
    if (random_.one_in(12)) return linger(lock, then);
    release(random_.one_in(10) ? Command(UnlockAll{}) : Unlock{lock.names, lock.mode}, then);
  };
  const Callback write = [this, lock, node, unlock](const Result& /*checked by the caller*/) {
    if (lock.mode == LockMode::shared || random_.one_in(10)) return unlock();
    const bool pipelined = random_.one_in(2);
    caller_->execute(draw_hot_write(node),
                     counted([this, node, unlock, pipelined](const Result& /*checked*/) {
                       if (pipelined) return;
                       if (random_.one_in(4)) caller_->read(draw_hot_read(node), counted());
                       unlock();
                     }));
    if (pipelined) unlock();
  };
  caller_->read(draw_hot_read(node), counted([this, node, write](const Result& result) {
                  if (!random_.one_in(4)) return write(result);
                  // Time for a write without the lock to land between two reads.
                  process_.after(random_.spread(100us, 50ms), [this, node, reread = counted(write)] {
                    caller_->read(draw_hot_read(node), reread);
                  });
                }));
}

// It takes a second lock that is in the next waiter's way, so that its unlock hands nothing over.
void Actor::linger(const Lock& lock, const Task& then) {
  const Key& node = lock.names.front();
  const Lock second{
      {random_.one_of({node, node.child(1)})}, random_.one_of({LockMode::exclusive, LockMode::shared}), 0ms};
  const Callback leave = counted([this, then](const Result& /*none*/) { release(UnlockAll{}, then); });
  const Task pause = [this, leave] { process_.after(random_.spread(1ms, 50ms), [leave] { leave({}); }); };
  caller_->execute(second, counted([this, lock, pause](const Result& /*checked*/) {
                     release(Unlock{lock.names, lock.mode}, pause);
                   }));
}

void Actor::release(const Command& unlock, const Task& then) {
  caller_->execute(unlock, counted([this, then](const Result& result) {
                     // The library goes on sending a call that its caller gave up on.
                     const bool sent = result.ok() || result.status == Status::outcome_unknown;
                     sent || caller_->ended() ? then() : release(UnlockAll{}, then);
                   }));
}

void Actor::meddle(const Key& node, uint64_t calls) {
  if (calls == 0) return;
  const Callback next = counted([this, node, calls](const Result& /*checked*/) { meddle(node, calls - 1); });
  workload_.write_odds != 0 && random_.one_in(2) ? caller_->execute(draw_hot_write(node), next)
                                                 : caller_->read(draw_hot_read(node), next);
}
// NOLINTEND(misc-no-recursion)

Read Actor::draw_hot_read(const Key& node) {
  return random_.one_of<Read>({Get{node}, Get{node}, Get{node}, Get{node}, Get{node.child(1)}, Data{node},
                               Data{node.child(random_.between(1, 3))}, Order{node.child(""), true},
                               Query{node}, Page{.root = node, .scope = Scope::subtree}});
}

Command Actor::draw_hot_write(const Key& node) {
  const Update set = Set{node, draw_value()};
  return random_.one_of<Command>({set, set, set, set, Update(Increment{node}), Update(Kill{node}),
                                  Update(Set{node.child(random_.between(1, 3)), draw_value()}),
                                  Atomic{{{node, Test::has_value}}, {set, Zkill{node.child(1)}}}});
}

}  // namespace larch::sim
