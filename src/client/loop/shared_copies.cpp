#include "client/loop/shared_copies.h"

#include <thread>

namespace larch::client {
namespace {

constexpr Duration kLongestWait = 2ms;

}  // namespace

SharedCopies::Hold SharedCopies::try_hold() {
  Hold hold(mutex_, std::try_to_lock);
  const bool was_stuck = stuck_.load(std::memory_order_relaxed);
  if (!hold && !was_stuck) {
    const Instant end = BootClock::now() + kLongestWait;
    while (!hold.try_lock() && BootClock::now() < end) std::this_thread::yield();
  }
  if (was_stuck == hold.owns_lock()) stuck_.store(!hold, std::memory_order_relaxed);
  return hold;
}

SharedCopies::Hold SharedCopies::catch_up() {
  Hold hold = try_hold();
  if (!hold || !behind_) return hold;
  mutex_.assume_held();
  if (auto table = std::exchange(next_table_, {})) {
    copies_.reset(std::move(*table));
    table_ = tables_;
  }
  if (const auto rights = std::exchange(next_rights_, {})) copies_.set_rights(*rights);
  if (const auto when = std::exchange(paused_at_, {})) copies_.on_pause(*when);
  behind_ = false;
  return hold;
}

std::optional<Result> SharedCopies::answer_until(Instant until, const Read& read, const Floor* floor) {
  const Hold hold = try_hold();
  if (!hold || behind_) return std::nullopt;
  mutex_.assume_held();
  if (copies_.empty() || (floor != nullptr && floor->table != table_)) return std::nullopt;
  const Instant now = BootClock::now();
  if (pauses_.check(now) > Duration::zero()) copies_.on_pause(now);
  return now < until ? copies_.answer(now, read, floor) : std::nullopt;
}

Progress SharedCopies::progress() {
  const Hold hold = try_hold();
  if (!hold || behind_) return {};
  mutex_.assume_held();
  return copies_.progress(table_);
}

Vintage SharedCopies::newest_vintage() {
  const Hold hold = try_hold();
  mutex_.assume_held();
  return hold ? copies_.newest_vintage() : 0;
}

LogPoint SharedCopies::restamp_until(Instant until, const Provenance& provenance) {
  const Hold hold = try_hold();
  if (!hold || behind_) return {};
  mutex_.assume_held();
  const Instant now = BootClock::now();
  if (pauses_.check(now) > Duration::zero()) copies_.on_pause(now);
  return now < until ? copies_.restamp(now, provenance) : LogPoint{};
}

void SharedCopies::set_rights(RightsMark rights) {
  next_rights_ = rights;
  behind_ = true;
  catch_up();
}

void SharedCopies::reset(cache::LeaseTable table) {
  largest_wanted_ = table ? max_bytes_ / 4 : 0;
  next_table_ = std::move(table);
  ++tables_;
  behind_ = true;
  catch_up();
}

void SharedCopies::on_pause(Instant now) {
  paused_at_ = now;
  behind_ = true;
  catch_up();
}

void SharedCopies::add(Instant now, wire::Copy&& copy) {
  const Hold hold = catch_up();
  mutex_.assume_held();
  if (hold) copies_.add(now, std::move(copy));
}

std::optional<Result> SharedCopies::answer(Instant now, const Read& read, const Floor* floor) {
  const Hold hold = catch_up();
  mutex_.assume_held();
  return hold && (floor == nullptr || floor->table == table_) ? copies_.answer(now, read, floor)
                                                              : std::nullopt;
}

LogPoint SharedCopies::restamp(Instant now, const Provenance& provenance) {
  const Hold hold = catch_up();
  mutex_.assume_held();
  return hold ? copies_.restamp(now, provenance) : LogPoint{};
}

uint64_t SharedCopies::take_hits() {
  const Hold hold = catch_up();
  mutex_.assume_held();
  return hold ? copies_.take_hits() : 0;
}

}  // namespace larch::client
