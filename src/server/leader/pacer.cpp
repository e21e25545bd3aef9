#include "server/leader/pacer.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr size_t kMostHeld = 64;  // For one agent. They fill a packet well enough.
// So that a quick network pays little, and a queue in the link gives way to a wait here, which reads don't
// share.
constexpr int kCommitsInGap = 4;

}  // namespace

void Pacer::send_at_once(Path path, const wire::Message& message) {
  send_held(path);
  send(transport_, path, message);
}

void Pacer::send_by(Instant due, Path path, wire::Message message) {
  hold(due, path, outboxes_[path], std::move(message));
}

void Pacer::send_reply(Instant now, Path path, wire::Message reply) {
  ++replies_;
  if (gap_ == Duration::zero()) return send_at_once(path, reply);
  Outbox& outbox = outboxes_[path];
  if (outbox.replied_at < now && now < outbox.replied_at + gap_) {
    outbox.holds_reply = true;
    return hold(outbox.replied_at + gap_, path, outbox, std::move(reply));
  }
  flush(path, outbox);
  send(transport_, path, reply);
  outbox.replied_at = now;
  wake_by(now + gap_, path, outbox);
}

void Pacer::send_held(Path path) {
  if (const auto found = outboxes_.find(path); found != outboxes_.end()) flush(path, found->second);
}

void Pacer::hold(Instant due, Path path, Outbox& outbox, wire::Message message) {
  outbox.held.push_back(std::move(message));
  outbox.due = std::min(outbox.due, due);
  wake_by(due, path, outbox);
  if (outbox.held.size() == kMostHeld) flush(path, outbox);
}

void Pacer::flush(Path path, Outbox& outbox) {
  for (const wire::Message& message : outbox.held) send(transport_, path, message);
  outbox.held.clear();
  outbox.due = kNever;
  outbox.holds_reply = false;
}

void Pacer::wake_by(Instant time, Path path, Outbox& outbox) {
  if (outbox.alarm <= time) return;
  alarms_.erase({outbox.alarm, path});
  outbox.alarm = time;
  alarms_.emplace(time, path);
}

Instant Pacer::poll(Instant now) {
  if (now >= counted_from_ + kPeriod) choose_gap(now);
  while (!alarms_.empty()) {
    const auto [time, path] = *alarms_.begin();
    if (time > now) return time;
    alarms_.erase(alarms_.begin());
    Outbox& outbox = outboxes_.at(path);
    outbox.alarm = kNever;
    if (outbox.due <= now) {
      if (outbox.holds_reply) outbox.replied_at = now;
      flush(path, outbox);
    }
    const Instant next = outbox.held.empty() ? outbox.replied_at + gap_ : outbox.due;
    if (next > now) {
      wake_by(next, path, outbox);
    } else {
      outboxes_.erase(path);
    }
  }
  return kNever;
}

// The gap grows from nothing at the limit to its longest at twice that.
void Pacer::choose_gap(Instant now) {
  const double seconds = seconds_in(now - std::exchange(counted_from_, now));
  const double rate = static_cast<double>(std::exchange(replies_, 0)) / seconds;
  const double excess = std::clamp(rate / options_.most_unpaced_replies - 1, 0.0, 1.0);
  gap_ = std::chrono::duration_cast<Duration>(
      std::min(options_.longest_reply_gap, kCommitsInGap * commit_time_) * excess);
}

}  // namespace larch::server
