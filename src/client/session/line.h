#pragma once

#include <set>
#include <unordered_map>

#include "client/session/by_lock.h"
#include "client/session/call.h"
#include "client/session/held_locks.h"

namespace larch::client {

// The lock calls of a shared session that wait outside its queue, so that other holders' calls pass them.
// Each is the last call of its own holder, and is named by its serial.
//
// A waiter is parked at one thing in its way, and is looked at again only when that has gone. So no step
// takes longer for the length of the line. One that goes back to the queue is *asking*, and keeps its place.
class Line {
 public:
  explicit Line(const HeldLocks& locks) : locks_(locks) {}

  bool has_waiters() const { return !waiters_.empty(); }
  bool empty() const { return waiters_.empty() && unread_.empty(); }
  uint64_t first() const { return waiters_.empty() ? UINT64_MAX : waiters_.begin()->first; }

  // Which calls may wait here.
  void on_made(const QueuedCall& call);
  bool is_last_of_holder(const QueuedCall& call) const;
  void on_ended(const QueuedCall& call);  // For each Lock, wherever it was.

  bool is_behind_waiter(const QueuedCall& call) const;
  // The first that it is behind, if that has been here since before then and is not asking.
  const QueuedCall* old_waiter_ahead(const QueuedCall& call, Instant since) const;
  bool closes_ring(const QueuedCall& call) const;
  void enter(QueuedCall call, Instant now, Instant ends);
  void on_freed(const Key& name, LockMode mode);
  void on_any_freed();

  QueuedCall* find(uint64_t serial);  // If it is here, and not asking.
  std::vector<uint64_t> waiting() const;
  std::optional<uint64_t> waiting_of(HolderId holder) const;
  // The next that nothing of this session's holds up, unless another is asking.
  std::optional<uint64_t> take_turn();
  bool is_held_up(uint64_t serial) { return park(serial); }
  QueuedCall take_out(uint64_t serial);  // It is then asking, until it ends or enters again.

  Instant first_end() const { return ends_.empty() ? kNever : ends_.begin()->first; }
  uint64_t first_to_end() const { return ends_.begin()->second; }
  Instant end_of(uint64_t serial) const { return waiters_.at(serial).ends; }
  void set_end(uint64_t serial, Instant ends);

  // A failure that aborts nobody stays until it is read, in case its holder goes on blind.
  void keep_unread(const QueuedCall& call);
  QueuedCall* find_unread(uint64_t serial);
  std::optional<QueuedCall> take_unread(uint64_t serial);
  std::optional<uint64_t> unread_of(HolderId holder) const;

 private:
  using Serials = ByLock<std::set<uint64_t>>;
  struct Waiter {
    Lock lock;
    HolderId holder;
    Instant since;
    std::optional<QueuedCall> call;  // None while it is asking.
    Instant ends = kNever;
    uint64_t ahead = 0;              // The waiter that it is parked at, or else
    const Key* held_name = nullptr;  // that of its names which is held or being asked for.
  };

  uint64_t waiter_ahead(const Lock& lock, uint64_t serial) const;
  bool is_asked_for(std::string_view name, LockMode mode) const;
  bool park(uint64_t serial);
  void move(uint64_t serial, uint64_t ahead, const Key* held_name);
  void wake(std::string_view name, LockMode mode, const std::set<uint64_t>& parked);
  void stop_asking(uint64_t serial, const Lock& lock);

  const HeldLocks& locks_;
  std::unordered_map<HolderId, uint64_t> last_locks_;  // Unanswered or unread, with no call behind them.
  std::map<uint64_t, Waiter> waiters_;
  std::map<uint64_t, QueuedCall> unread_;
  Serials wanted_;
  Serials asked_for_;
  std::set<std::pair<Instant, uint64_t>> ends_;

  // Where each waiter is. One that is due or ready may still be parked.
  Serials at_names_;
  std::set<std::pair<uint64_t, uint64_t>> at_waiters_;  // The one ahead, and itself.
  std::set<uint64_t> due_;                              // For a look.
  std::set<uint64_t> ready_;
};

}  // namespace larch::client
