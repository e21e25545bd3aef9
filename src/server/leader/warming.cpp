#include "server/leader/warming.h"

#include <algorithm>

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

Warming::Warming(const Host& host, const Options& options)
    : host_(host), options_(options), lately_(kKeysRemembered) {}

// While the store is read from memory, a wait for another thread would cost a short request more than it
// could save the others.
std::vector<state::Touch> Warming::cold_touches(Instant now, const Command& command) const {
  const size_t most_unwarmed = host_.reads_disk(now) ? 0 : options_.few_touches;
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

void Warming::on_warmed(Instant now, const std::vector<state::Touch>& touches) {
  if (touches.size() > kMostRememberedAtOnce) return;
  for (const state::Touch& touch : touches) {
    const size_t hash = hash_of(touch);
    lately_[hash % lately_.size()] = {hash, now + kWarmth};
  }
}

}  // namespace larch::server
