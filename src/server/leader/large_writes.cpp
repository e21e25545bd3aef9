#include "server/leader/large_writes.h"

#include <algorithm>

#include "base/codec.h"
#include "state/prefetch.h"

namespace larch::server {
namespace {

// A quarter of the least pace of a store (storage/write_pace.h).
constexpr Duration kTrickleTimePerByte = 1us;
// About a millisecond to apply. An ordinary save must not have to take turns with large writes.
constexpr size_t kHeavy = 256 << 10;

const wire::Request* request_in(const wire::Message& message) {
  const auto* escrowed = std::get_if<wire::Escrowed>(&message);
  return escrowed != nullptr ? &escrowed->request : std::get_if<wire::Request>(&message);
}

}  // namespace

void LargeWrites::submit(Instant now, AttachmentId attachment, wire::Message&& message) {
  const wire::Request* const request = request_in(message);
  if (request == nullptr) return on_turn_(now, attachment, std::move(message));
  const SessionId session = request->session.id;
  const size_t bytes = codec::size_of(*request);
  if (!held_.contains(session) && !state::needs_scout(request->command, merging_) &&
      (bytes <= options_.large_write || (turns_.empty() && !is_shut(now))))
    return pass(now, {attachment, std::move(message), bytes});
  if (held_bytes_ >= options_.max_held_bytes) {
    ++counters_.refusals;
    return attachments_.send(attachment,
                             wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  std::list<Held>& queue = held_[session];
  queue.push_back({attachment, std::move(message), bytes});
  held_bytes_ += bytes + sizeof(Held);
  if (queue.size() == 1) advance(now, session);
}

void LargeWrites::on_scouted(Instant now, const Scouting::OfRequest& scouted) {
  Held& first = held_.at(scouted.session).front();
  first.is_scouted = true;
  if (scouted.weight > kHeavy) first.weight += std::min(scouted.weight, options_.large_write_window);
  advance(now, scouted.session);
}

// Passes a session's requests until one has to wait, for a scout or for its turn.
void LargeWrites::advance(Instant now, SessionId session) {
  for (std::list<Held>& queue = held_.at(session); !queue.empty(); pass_first(now, queue)) {
    const Held& first = queue.front();
    const Command& command = request_in(first.message)->command;
    if (!first.is_scouted && state::needs_scout(command, merging_)) return scout_({session, command});
    if (first.weight > options_.large_write) return turns_.push_back(session);
  }
  held_.erase(session);
}

void LargeWrites::pass_first(Instant now, std::list<Held>& queue) {
  held_bytes_ -= queue.front().bytes + sizeof(Held);
  // What came by an attachment that has ended will be sent again.
  if (attachments_.attached(queue.front().attachment)) pass(now, std::move(queue.front()));
  queue.pop_front();
}

void LargeWrites::pass(Instant now, Held&& held) {
  on_turn_(now, held.attachment, std::move(held.message));
  if (held.weight <= options_.large_write) return;
  unapplied_.emplace_back(proposer_.last_added(), held.weight);
  unapplied_bytes_ += held.weight;
  next_trickle_ = now + static_cast<int64_t>(held.weight) * kTrickleTimePerByte;
}

void LargeWrites::poll(Instant now, bool followers_lag) {
  followers_lag_ = followers_lag;
  for (;;) {
    for (; !unapplied_.empty() && proposer_.has_applied(unapplied_.front().first); unapplied_.pop_front())
      unapplied_bytes_ -= unapplied_.front().second;
    if (turns_.empty() || is_shut(now)) return;

    const SessionId session = turns_.front();
    turns_.pop_front();
    pass_first(now, held_.at(session));
    advance(now, session);
  }
}

}  // namespace larch::server
