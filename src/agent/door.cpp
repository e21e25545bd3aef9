#include "agent/door.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/parts.h"

namespace larch::agent {
namespace {

// What stays slow with few calls on their way is a slow link, or load from elsewhere. So the quickest time
// then creeps up, by this share of the time that passes.
constexpr int kCreep = 50;
// Each agent keeps so many more calls in the queue, which makes their shares of it equal.
constexpr size_t kShare = 3;
constexpr size_t kLargestWindow = 1 << 14;
constexpr Duration kLongestLapse = 1s;
constexpr Duration kTimeToResend = 2s;  // An election may take longer than a pause.

bool is_claim(const wire::Message& call) {
  const auto* reads = std::get_if<wire::Reads>(&call);
  return reads != nullptr && std::holds_alternative<Claim>(reads->reads.front());
}

}  // namespace

Instant Door::Path::first_lapses() const {
  LARCH_CHECK(!queue.empty());
  const Duration patience = queue.front().may_wait ? target() : 2 * std::max(target(), last);
  return queue.front().at + std::min(patience, kLongestLapse);
}

// By Little's law.
void Door::Path::on_timed(Instant now, Duration took, size_t queued) {
  LARCH_CHECK(queued > 0 && took > 0s);
  const Duration since = now - std::exchange(timed, now);
  const Duration creep = queued <= kFewCalls ? since / kCreep : Duration();
  quickest = quickest ? std::min(took, *quickest + creep) : std::min(took, kLongQueue);
  last = took;
  const double fitting = static_cast<double>(queued) * seconds_in(target()) / seconds_in(took);
  const size_t wanted = static_cast<size_t>(std::min<double>(fitting, kLargestWindow)) + kShare;
  if (took <= target()) {
    window = std::max(window, wanted);
  } else if (queued > kFewCalls || queued >= window) {
    window = wanted;
  }
}

bool Door::has_room(Instant now) {
  for (Path& path : paths_) {
    while (path.is_full() && now >= path.first_lapses()) {
      // Else a crowd at a lock would keep everybody behind it to one window for each lapse.
      if (path.queue.front().may_wait && path.last <= path.target() && path.window < kLargestWindow)
        ++path.window;
      path.queue.pop_front();
    }
  }
  return std::ranges::none_of(paths_, &Path::is_full);
}

bool Door::lets_pass(Instant now, wire::Route client, const wire::Message& call) {
  Caller& caller = callers_[client];
  if (std::exchange(caller.is_admitted, false) || line_.contains(caller.ticket)) return true;
  if (now >= caller.active_until || ++caller.calls == kLongestAction) {
    caller.ticket = ++last_ticket_;
    caller.calls = 0;
    caller.active_until = now + kPause;
  }
  const auto* request = std::get_if<wire::Request>(&call);
  if (caller.has_turn || (caller.locks > 0 && now < caller.locked + kNewLock) ||
      (request != nullptr && frees_locks(request->command)))
    return true;
  return has_room(now) && (line_.empty() || caller.ticket < line_.begin()->first);
}

void Door::hold(wire::Route client, wire::Message&& call) {
  Caller& caller = callers_.at(client);
  LARCH_CHECK(caller.ticket && !caller.has_turn && !caller.is_admitted);
  caller.active_until = kNever;
  LARCH_CHECK(line_.try_emplace(caller.ticket, client, std::move(call)).second);
}

void Door::on_sent(Instant now, wire::Route client, const wire::Message& call) {
  Caller& caller = callers_.at(client);
  const auto* request = std::get_if<wire::Request>(&call);
  caller.sent = {now, is_claim(call)};
  caller.path = request != nullptr || is_claim(call) ? &paths_.back() : &paths_.front();
  caller.grants = request != nullptr ? grants_in(request->command) : 0;
  if (request != nullptr) {
    caller.sent.may_wait = std::exchange(caller.has_turn, false) ||  // For the turns ahead of it.
                           std::holds_alternative<Lock>(request->command);
    for_each_part<Unlock>(request->command,
                          [&](const Unlock& /*names*/) { caller.locks -= caller.locks > 0; });
    if (frees_every_lock(request->command)) caller.locks = 0;
  } else if (is_claim(call)) {
    caller.has_turn = std::get<Claim>(std::get<wire::Reads>(call).reads.front()).hold > 0s;
  }
  caller.active_until = kNever;
  caller.path->queue.push_back(caller.sent);
  caller.serial = ++caller.path->sent;
  caller.queued = caller.path->queue.size();
  // Those that pass are not limited, and may go unanswered.
  if (caller.queued > kLargestWindow) caller.path->queue.pop_front();
}

void Door::on_answer(Instant now, wire::Route client, Status status) {
  const auto found = callers_.find(client);
  if (found == callers_.end()) return;
  Caller& caller = found->second;
  caller.active_until = now + kPause;
  caller.is_admitted = false;
  Path* const path = std::exchange(caller.path, nullptr);
  if (path == nullptr) return;
  if (status == Status::retry) caller.has_turn = false;
  if (status == Status::ok && caller.grants > 0) {
    caller.locks += caller.grants;
    caller.locked = now;
  }
  LARCH_CHECK(caller.serial <= path->sent && path->queue.size() <= path->sent);
  while (path->queue.size() > path->sent - caller.serial) path->queue.pop_front();
  if (caller.serial < path->answered) return;
  path->answered = caller.serial;
  const Duration took = std::max<Duration>(now - caller.sent.at, 1us);
  // This agent may have said `retry` itself.
  if (status != Status::retry && (!caller.sent.may_wait || took <= path->target()))
    path->on_timed(now, took, caller.queued);
}

Door::Call Door::take(std::map<Ticket, Call>::iterator place) {
  Call call = std::move(place->second);
  Caller& caller = callers_.at(call.first);
  LARCH_CHECK(caller.ticket == place->first);
  caller.is_admitted = true;
  line_.erase(place);
  return call;
}

std::optional<Door::Call> Door::take_call_of(wire::Route client) {
  const auto found = line_.empty() ? callers_.end() : callers_.find(client);
  const auto place = found == callers_.end() ? line_.end() : line_.find(found->second.ticket);
  return place == line_.end() ? std::nullopt : std::optional(take(place));
}

std::optional<Door::Call> Door::take_due(Instant now) {
  return !line_.empty() && has_room(now) ? std::optional(take(line_.begin())) : std::nullopt;
}

Instant Door::next_due() const {
  if (line_.empty()) return kNever;
  Instant due = Instant::min();
  for (const Path& path : paths_) {
    if (path.is_full()) due = std::max(due, path.first_lapses());
  }
  return due;
}

void Door::on_gone(wire::Route client) {
  if (const auto gone = callers_.extract(client)) line_.erase(gone.mapped().ticket);
}

// Each keeps its ticket, so the actions that the outage has held up for longest go first.
void Door::on_detached(Instant now) {
  for (auto& [client, caller] : callers_) {
    if (caller.active_until > now) caller.active_until = now + kTimeToResend;
    caller.has_turn = caller.is_admitted = false;
    caller.path = nullptr;
  }
  line_.clear();
  for (Path& path : paths_) path.queue.clear();
}

}  // namespace larch::agent
