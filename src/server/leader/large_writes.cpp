#include "server/leader/large_writes.h"

#include "base/codec.h"

namespace larch::server {
namespace {

// A quarter of the least pace of a store (storage/write_pace.h).
constexpr Duration kTrickleTimePerByte = 1us;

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
  const bool has_company = bytes > options_.large_write ? !turns_.empty() : held_.contains(session);
  if (!has_company && (bytes <= options_.large_write || !is_shut(now)))
    return pass(now, {attachment, std::move(message), bytes});
  if (held_bytes_ >= options_.max_held_bytes) {
    ++counters_.refusals;
    return attachments_.send(attachment,
                             wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  std::list<Held>& queue = held_[session];
  if (queue.empty()) turns_.push_back(session);
  queue.push_back({attachment, std::move(message), bytes});
  held_bytes_ += bytes + sizeof(Held);
}

void LargeWrites::pass(Instant now, Held&& held) {
  on_turn_(now, held.attachment, std::move(held.message));
  if (held.bytes <= options_.large_write) return;
  unapplied_.emplace_back(proposer_.last_added(), held.bytes);
  unapplied_bytes_ += held.bytes;
  next_trickle_ = now + static_cast<int64_t>(held.bytes) * kTrickleTimePerByte;
}

void LargeWrites::poll(Instant now, bool followers_lag) {
  followers_lag_ = followers_lag;
  for (;;) {
    for (; !unapplied_.empty() && proposer_.has_applied(unapplied_.front().first); unapplied_.pop_front())
      unapplied_bytes_ -= unapplied_.front().second;
    if (turns_.empty() || is_shut(now)) return;

    const SessionId session = turns_.front();
    turns_.pop_front();
    std::list<Held>& queue = held_.at(session);
    do {
      held_bytes_ -= queue.front().bytes + sizeof(Held);
      // What came by an attachment that has ended will be sent again.
      if (attachments_.attached(queue.front().attachment)) pass(now, std::move(queue.front()));
      queue.pop_front();
    } while (!queue.empty() && queue.front().bytes <= options_.large_write);
    if (queue.empty()) {
      held_.erase(session);
    } else {
      turns_.push_back(session);
    }
  }
}

}  // namespace larch::server
