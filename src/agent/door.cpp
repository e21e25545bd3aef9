#include "agent/door.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::agent {
namespace {

// What stays slow with few calls on their way is no queue, so the quickest time creeps up by this share of
// time.
constexpr int kCreep = 50;

}  // namespace

Door::Path* Door::path_of(const wire::Message& call) {
  if (const auto* reads = std::get_if<wire::Reads>(&call))
    return std::holds_alternative<Claim>(reads->reads.front()) ? nullptr : &paths_.front();
  const Command& command = std::get<wire::Request>(call).command;
  return std::holds_alternative<Lock>(command) || frees_locks(command) ? nullptr : &paths_.back();
}

bool Door::has_room() const {
  return std::ranges::all_of(paths_, [](const Path& path) { return path.queued() < path.window; });
}

bool Door::holds(Instant now, wire::Route client, wire::Message& call) {
  Caller& caller = callers_[client];
  if (caller.place || caller.active_until == kNever) return false;
  Path* const path = path_of(call);
  if (path != nullptr && now >= caller.active_until) {
    if (!line_.empty() || !has_room()) {
      caller.place = line_.emplace(line_.end(), client, std::move(call));
      return true;
    }
    admitted_ = now;
  }
  caller = {.active_until = kNever, .path = path, .sent = now};
  if (path == nullptr) return false;
  caller.serial = ++path->sent;
  caller.queued = path->queued();
  return false;
}

void Door::on_answer(Instant now, wire::Route client, Status status) {
  const auto found = callers_.find(client);
  if (found == callers_.end() || found->second.active_until != kNever) return;
  Caller& caller = found->second;
  caller.active_until = now + kPause;
  Path* const path = std::exchange(caller.path, nullptr);
  if (path == nullptr || caller.serial < path->answered) return;
  LARCH_CHECK(path->answered < caller.serial && caller.serial <= path->sent);
  path->answered = caller.serial;
  if (status == Status::retry) return;  // This agent may have said so itself.
  path->last = std::max<Duration>(now - caller.sent, 1us);
  path->quickest = std::min(path->last, path->quickest + (now - std::exchange(path->timed, now)) / kCreep);
  // By Little's law. On a long link it may double with each trip.
  const double growth = seconds_in(2 * path->quickest + kLongQueue) / seconds_in(path->last);
  path->window = std::max(static_cast<uint64_t>(static_cast<double>(caller.queued) * growth), kLeastWindow);
}

std::optional<Door::Call> Door::take_call_of(Instant now, wire::Route client) {
  const auto found = line_.empty() ? callers_.end() : callers_.find(client);
  if (found == callers_.end() || !found->second.place) return std::nullopt;
  const Line::iterator place = *std::exchange(found->second.place, std::nullopt);
  LARCH_CHECK(place->first == client && found->second.path == nullptr);
  found->second.active_until = now + kPause;
  Call call = std::move(*place);
  line_.erase(place);
  return call;
}

std::optional<Door::Call> Door::take_due(Instant now) {
  if (now < next_due()) return std::nullopt;
  admitted_ = now;
  return take_call_of(now, line_.front().first);
}

// One goes in each trip whatever the window, to pass any that are stuck.
Instant Door::next_due() const {
  if (line_.empty()) return kNever;
  return has_room() ? Instant::min() : admitted_ + 2 * std::max({kLongQueue, paths_[0].last, paths_[1].last});
}

void Door::on_gone(wire::Route client) {
  const auto gone = callers_.extract(client);
  if (!gone) return;
  if (gone.mapped().place) line_.erase(*gone.mapped().place);
  if (Path* path = gone.mapped().path) path->answered = std::max(path->answered, gone.mapped().serial);
}

void Door::on_detached(Instant now) {
  // An election may take longer than a pause.
  constexpr Duration kTimeToResend = 2s;
  for (auto& [client, caller] : callers_)
    caller = {.active_until = caller.active_until > now ? now + kTimeToResend : Instant::min()};
  line_.clear();
  for (Path& path : paths_) path.answered = path.sent;
}

}  // namespace larch::agent
