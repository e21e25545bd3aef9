// The typed calls of the blocking client, each in terms of read() or execute().
#include <utility>

#include "client/client.h"
#include "client/loop/undisturbed.h"
#include "client/session_link.h"

namespace larch {
std::optional<std::string> Session::get(Key key) { return or_throw(read(Get{std::move(key)})).value; }

int Session::data(Key key) { return static_cast<int>(or_throw(read(Data{std::move(key)})).number); }

std::optional<Key> Session::order(Key key, bool reverse) {
  Result next = or_throw(read(Order{std::move(key), reverse}));
  if (next.key.empty()) return std::nullopt;
  return std::move(next.key);
}

std::optional<Node> Session::query(Key key, bool reverse) {
  Result next = or_throw(read(Query{std::move(key), reverse}));
  if (next.key.empty()) return std::nullopt;
  return Node{std::move(next.key), std::move(next.value).value_or("")};
}

void Session::set(Key key, std::string value) { or_throw(execute(Set{std::move(key), std::move(value)})); }

void Session::kill(Key key) { or_throw(execute(Kill{std::move(key)})); }

void Session::zkill(Key key) { or_throw(execute(Zkill{std::move(key)})); }

void Session::merge(Key destination, Key source) {
  or_throw(execute(Merge{std::move(destination), std::move(source)}));
}

std::string Session::increment(Key key, std::string by) {
  return or_throw(execute(Increment{std::move(key), std::move(by)})).value.value_or("");
}

std::optional<Grant> Session::lock(std::vector<Key> names, Timeout timeout, LockMode mode) {
  Result result = execute(Lock{std::move(names), mode, timeout});
  if (result.status == Status::lock_timeout) return std::nullopt;
  const Result granted = or_throw(std::move(result));
  return Grant{granted.number, granted.flag};
}

void Session::unlock(std::vector<Key> names, LockMode mode) {
  or_throw(execute(Unlock{std::move(names), mode}));
}

void Session::unlock_all() { or_throw(execute(UnlockAll{})); }

Grant Session::hold(std::vector<Key> names, Timeout timeout, LockMode mode) {
  const Result granted = or_throw(start_hold({std::move(names), mode, timeout}).take({}).value());
  return {granted.number, granted.flag};
}

Ticket Session::start_hold(Lock lock) {
  if (block_) return start(Command(Commit{.locks = {BriefLock{std::move(lock)}}}));
  // It fails in its turn, so that the calls behind it are aborted.
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const client::Driver::Guard guard = link_->driver().guard();
  const uint64_t before = link_->queue().last_serial();
  link_->queue().add(
      Command(std::move(lock)), ticket.completion(),
      {.ticket = ticket.life(),
       .refusal = Result::failure(Status::invalid, "only a transaction can hold a lock until its end")});
  ticket.set_receipt(link_->receipt(before, nullptr));
  return ticket;
}

ScopedLock Session::scoped_lock(std::vector<Key> names, Timeout timeout, LockMode mode) {
  const client::CancelsHeld uncancelled;
  const client::ActingFor scope(client::current_scope());
  Lock lock{names, mode, timeout};
  // Only a block needs to know which grant is given back.
  std::optional<Ticket> ticket;
  if (block_) ticket.emplace(start(Command(lock)));
  const Result granted = or_throw(ticket ? ticket->take({}).value() : execute(std::move(lock)));
  return {*this, Unlock{std::move(names), mode}, Grant{granted.number, granted.flag},
          ticket ? ticket->call() : 0};
}

ScopedLock::ScopedLock(Session session, Unlock unlock, Grant grant, uint64_t call)
    : session_(std::move(session)), unlock_(std::move(unlock)), grant_(grant), call_(call) {}

ScopedLock::ScopedLock(ScopedLock&& other) noexcept
    : session_(std::move(other.session_)),
      unlock_(std::exchange(other.unlock_, {})),
      grant_(other.grant_),
      call_(other.call_),
      holder_(other.holder_) {}

ScopedLock::~ScopedLock() {
  try {
    unlock();
  } catch (const std::exception&) {
    // Either the session has ended, and the lock with it, or the library goes on with the unlock.
  }
}

void ScopedLock::unlock() {
  const client::CancelsHeld uncancelled;  // A destructor calls this.
  const client::ActingFor scope({holder_, holder_ == client::current_holder().id, /*is_scope=*/true});
  if (auto held = std::exchange(unlock_, {}))
    or_throw(session_.give_back(std::move(*held), call_).take({}).value());
}

}  // namespace larch
