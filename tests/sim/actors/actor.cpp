#include "sim/actors/actor.h"

namespace larch::sim {
namespace {

constexpr int64_t kFanOut = 3;

}  // namespace

std::vector<Key> workload_roots() {
  return {Key::of("A"), Key::of("B"), Key::of("D"), Key::of("H"), Key::of("R")};
}

Actor::Actor(Timeline& timeline, History& history, Process& process, client::Core& core,
             const Workload& workload)
    : timeline_(timeline),
      random_(timeline.random()),
      history_(history),
      process_(process),
      core_(core),
      workload_(workload) {
  rest();
}

void Actor::rest() {
  process_.after(random_.between(0s, is_hurried() ? 2ms : workload_.think), [this, rest = ++rests_] {
    if (rest == rests_) act();
  });
}

void Actor::hurry_with_deferred_writes(Duration span) {
  if (workload_.write_odds != 0) defers_until_ = timeline_.now() + span;
  hurry(span);
}

void Actor::hurry(Duration span) {
  if (workload_.write_odds == 0) return;
  hurried_until_ = timeline_.now() + span;
  if (busy_ == 0 && !retired_) rest();
}

// An action ends when the last of its steps does.
Callback Actor::counted(Callback then) {
  ++busy_;
  return [this, then = std::move(then)](Result result) {
    if (then) then(std::move(result));
    if (--busy_ == 0) rest();
  };
}

void Actor::act() {
  if (retiring_ || (caller_ && (caller_->ended() || random_.one_in(100)))) caller_.reset();
  retired_ = retiring_;
  if (retired_) return mumps_.reset();
  if (!caller_) {
    const bool impatient = workload_.impatient && random_.one_in(3);
    SessionOptions options;
    if (impatient) options.give_up_after = random_.spread(20ms, 2s);
    caller_ = std::make_unique<Caller>(timeline_, history_, core_, process_.name(), options);
  }
  const Callback begun = counted();
  if (timeline_.now() < defers_until_) {
    defer_calls({}, 12, [] {});
  } else if (random_.one_in(workload_.run_odds)) {
    run_program();
  } else if (random_.one_in(workload_.transaction_odds)) {
    transact();
  } else if (random_.one_in(workload_.defer_odds)) {
    run_ahead();
  } else if (workload_.hot_locks > 0 && !random_.one_in(8)) {
    use_hot_node();
  } else if (random_.one_in(is_hurried() ? 3 : workload_.lock_odds)) {
    edit();
  } else if (workload_.write_odds != 0 && random_.one_in(30)) {
    walk();
  } else if (random_.one_in(3)) {
    pipelined(random_.between(2, 6));
  } else {
    serial(random_.between(1, 6), [] {});
  }
  begun({});
}

void Actor::edit() {
  const Lock lock = draw_lock();
  const auto unlock = [this, lock] {
    if (random_.one_in(2)) caller_->execute(Unlock{lock.names, lock.mode}, counted());
    caller_->execute(UnlockAll{}, counted());
  };
  if (random_.one_in(4)) {
    caller_->execute(lock, counted());
    pipelined(random_.between(1, 3));
    return unlock();
  }
  caller_->execute(lock, counted([this, lock, unlock](const Result& result) {
                     if (!result.ok()) return;
                     if (random_.one_in(2)) read_chart(lock.names.front(), random_.between(2, kFanOut));
                     if (random_.one_in(4)) caller_->execute(draw_lock(), counted());
                     serial(random_.between(1, 3), [this, unlock] {
                       const Callback thought = counted([this, unlock](const Result& /*none*/) {
                         pipelined(random_.between(0, 3));
                         unlock();
                       });
                       process_.after(random_.spread(1ms, 2 * workload_.think), [thought] { thought({}); });
                     });
                   }));
  if (random_.one_in(8)) cancel_soon();
}

void Actor::cancel_soon() {
  const Callback bored = counted([this](const Result& /*none*/) { caller_->session().cancel_lock(); });
  process_.after(random_.spread(100us, 300ms), [bored] { bored({}); });
}

void Actor::walk() {
  caller_->execute(OpenView{}, counted([this](const Result& result) {
                     if (result.ok()) read_pages({.root = Key::of("A"), .limit = 4, .view = {result.number}});
                   }));
}

// NOLINTBEGIN(misc-no-recursion): a few steps deep, and only while a cache answers.
void Actor::read_pages(Page page) {
  caller_->read(page, counted([this, page](const Result& result) mutable {
                  page.after = result.key;
                  result.ok() && result.flag ? read_pages(page)
                                             : caller_->execute(CloseView{page.view}, counted());
                }));
}

// Teaches the agent to fetch a range along with a lock call.
void Actor::read_chart(const Key& locked, uint64_t fields) {
  if (fields == 0) return;
  const Key chart{std::string(ancestor_of(locked.bytes, 1))};
  caller_->read(Get{chart.child(static_cast<int64_t>(fields))},
                counted([this, chart, fields](const Result& /*checked*/) { read_chart(chart, fields - 1); }));
}

void Actor::serial(uint64_t calls, const Task& then) {
  if (calls == 0) return then();
  call([this, calls, then] { serial(calls - 1, then); });
}

void Actor::call(const Task& then) {
  const Callback done = counted([then](const Result& /*checked by the caller*/) { then(); });
  is_hurried() || random_.one_in(workload_.write_odds) ? caller_->execute(draw_write(), done)
                                                       : caller_->read(draw_read(), done);
}
// NOLINTEND(misc-no-recursion)

void Actor::pipelined(uint64_t calls) {
  for (; calls > 0; --calls) call([] {});
}

std::string Actor::draw_value() { return fmt::format("v{}.{}", caller_->diary().number, ++values_); }

Key Actor::draw_key() {
  Key key = Key::of(random_.one_of<std::string_view>({"A", "A", "A", "B"}), random_.between(1, kFanOut));
  if (!random_.one_in(4)) key.append(random_.between(1, kFanOut));
  return key;
}

Read Actor::draw_read() {
  // ^D is a dictionary: it seldom changes, so it stays in caches.
  const Key key = random_.one_in(4) ? Key::of("D", random_.between(1, kFanOut)) : draw_key();
  const bool reverse = random_.one_in(2);
  switch (random_.below(7)) {
    case 0:
      return Data{key};
    case 1:
      return Order{key, reverse};
    case 2:
      return Query{key, reverse};
    case 3:
      return Page{.root = key.parent(),
                  .scope = random_.one_of({Scope::children, Scope::subtree}),
                  .reverse = reverse,
                  .limit = random_.one_of<uint32_t>({2, kMaxPageNodes})};
    default:
      return Get{key};
  }
}

Update Actor::draw_update() {
  const Key key = random_.one_in(20) ? Key::of("D", random_.between(1, kFanOut)) : draw_key();
  const std::string value = draw_value();
  switch (random_.below(12)) {
    case 0:
      return Kill{key};
    case 1:
      return Zkill{key};
    case 2:
      return SetPiece{key, value, "^", 2, 2};
    default:
      return Set{key, value};
  }
}

// In both directions and of whole globals too, so that merges overlap each other as well as writes.
Merge Actor::draw_merge() {
  Merge merge{Key::of("B"), Key::of("A")};
  if (random_.one_in(4)) std::swap(merge.destination, merge.source);
  if (random_.one_in(3)) return merge;
  return {merge.destination.child(random_.between(1, kFanOut)),
          merge.source.child(random_.between(1, kFanOut))};
}

Command Actor::draw_write() {
  switch (random_.below(10)) {
    case 0:
      return draw_merge();
    case 1:
      return Atomic{{{draw_key(), random_.one_of({Test::has_value, Test::exists, Test::absent})}},
                    {draw_update(), draw_update()}};
    case 4:
      return Atomic{{}, {draw_update(), random_.one_in(2) ? draw_update() : Increment{draw_key()}}};
    case 2:
    case 3:
      return Update(Increment{draw_key()});
    default:
      return draw_update();
  }
}

Lock Actor::draw_lock() {
  Lock lock{.names = {draw_key()}, .mode = random_.one_in(4) ? LockMode::shared : LockMode::exclusive};
  if (random_.one_in(4)) lock.names.push_back(draw_key());
  if (!random_.one_in(8)) lock.timeout = random_.one_of({0ms, 20ms, 500ms});
  return lock;
}

}  // namespace larch::sim
