#include "server/leader/warming.h"

#include <algorithm>

#include "base/codec.h"

namespace larch::server {
namespace {

// Too few, and for too short a time, for a cache to have dropped them.
constexpr size_t kKeysRemembered = 1024;
constexpr Duration kWarmth = 250ms;
constexpr size_t kMostRememberedAtOnce = 16;  // The first keys of a longer request were read long ago.

size_t hash_of(const state::Touch& touch) {
  return std::hash<std::string>()(touch.key.bytes) + static_cast<size_t>(touch.of);
}

}  // namespace

Warming::Warming(const Parts& parts, Term term, OnWarm on_warm)
    : parts_(parts), term_(term), on_warm_(std::move(on_warm)), lately_(kKeysRemembered) {}

void Warming::submit(Instant now, AttachmentId attachment, wire::Message&& message) {
  const auto* escrowed = std::get_if<wire::Escrowed>(&message);
  const wire::Request* request =
      escrowed != nullptr ? &escrowed->request : std::get_if<wire::Request>(&message);
  if (request == nullptr) return on_warm_(now, attachment, std::move(message));
  const SessionId session = request->session.id;
  std::vector<state::Touch> touches = cold_touches(now, request->command);
  const bool is_first = !lines_.contains(session);
  if (is_first && touches.empty()) return on_warm_(now, attachment, std::move(message));

  const size_t bytes = codec::size_of(*request);
  if (!has_room_for(bytes, is_first)) {
    ++parts_.counters.refusals;
    return parts_.attachments.send(
        attachment, wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  Line& line = lines_[session];
  const uint64_t place = line.first_place + line.held.size();
  line.held.push_back({attachment, std::move(message), bytes, touches.empty()});
  bytes_held_like(bytes) += bytes + sizeof(Held);
  if (touches.empty()) return;
  ++parts_.counters.requests_warmed;
  parts_.host.scout({term_, Scouting::OfKeys{session, place, std::move(touches)}});
}

// While the store is read from memory, a wait for another thread would cost a short request more than it
// could save the others.
std::vector<state::Touch> Warming::cold_touches(Instant now, const Command& command) const {
  const size_t most_unwarmed = parts_.host.reads_disk(now) ? 0 : parts_.options.few_touches;
  if (most_unwarmed > 0 && !std::holds_alternative<CommitPart>(command) &&
      updates_of(command).size() + conditions_in(command) <= most_unwarmed)
    return {};
  std::vector<state::Touch> touches = state::touches_of(command);
  if (touches.size() <= most_unwarmed) return {};
  std::erase_if(touches, [&](const state::Touch& touch) {
    const size_t hash = hash_of(touch);
    const Warmed& warmed = lately_[hash % lately_.size()];
    return warmed.hash == hash && now < warmed.until;
  });
  return touches;
}

size_t& Warming::bytes_held_like(size_t bytes) {
  return bytes > parts_.options.large_write ? large_bytes_ : small_bytes_;
}

// Neither size takes the other's room, and pipelines leave half to sessions that have nothing here.
bool Warming::has_room_for(size_t bytes, bool is_first) {
  return bytes_held_like(bytes) < parts_.options.max_held_bytes / (is_first ? 1 : 2);
}

void Warming::on_warmed(Instant now, const Scouting::OfKeys& warmed) {
  if (warmed.touches.size() <= kMostRememberedAtOnce) {
    for (const state::Touch& touch : warmed.touches) {
      const size_t hash = hash_of(touch);
      lately_[hash % lately_.size()] = {hash, now + kWarmth};
    }
  }
  Line& line = lines_.at(warmed.session);
  line.held.at(warmed.place - line.first_place).is_warm = true;
  for (; !line.held.empty() && line.held.front().is_warm; line.held.pop_front(), ++line.first_place) {
    Held& first = line.held.front();
    bytes_held_like(first.bytes) -= first.bytes + sizeof(Held);
    // What came by an attachment that has ended will be sent again.
    if (parts_.attachments.attached(first.attachment))
      on_warm_(now, first.attachment, std::move(first.message));
  }
  if (line.held.empty()) lines_.erase(warmed.session);
}

}  // namespace larch::server
