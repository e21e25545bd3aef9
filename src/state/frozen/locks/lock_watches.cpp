#include "state/frozen/locks/lock_watches.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

namespace larch::state::old {
namespace {

const std::string& name_of(const Hold& hold) { return *hold.place_by_age->name; }

// Whether it is in the way of a wait for this name, but for modes, turns and the waiter's own locks.
bool stands_at(Obstacle obstacle, std::string_view name) {
  if (obstacle.hold == nullptr) return any_at_or_below(obstacle.ahead->names, name);
  return name.starts_with(name_of(*obstacle.hold)) || name_of(*obstacle.hold).starts_with(name);
}

// The beginning of a name at which it is in the way of the whole herd.
std::optional<std::string_view> where_it_holds_up(Obstacle obstacle, const Herd& herd) {
  if (obstacle.hold != nullptr && herd.prefix.starts_with(name_of(*obstacle.hold))) return herd.prefix;
  for (const Key& name : herd.names) {
    if (stands_at(obstacle, name.bytes)) return name.bytes;
  }
  return std::nullopt;
}

std::unique_ptr<Herd> herd_of_one(Wait& wait) {
  auto herd = std::make_unique<Herd>();
  herd->waits[wait.ticket] = &wait;
  wait.herd = herd.get();
  return herd;
}

void absorb(Herd& large, Herd& small) {
  std::erase_if(large.names, [&](const Key& name) { return !std::ranges::binary_search(small.names, name); });
  large.prefix.erase(std::ranges::mismatch(large.prefix, small.prefix).in1, large.prefix.end());
  for (const auto& [ticket, wait] : small.waits) wait->herd = &large;
  large.waits.merge(small.waits);
}

}  // namespace

void Watches::watch(Wait& wait, Obstacle obstacle) {
  if (Herd* herd = wait.herd; herd != nullptr && herd->waits.size() > 1) {
    if (const auto prefix = where_it_holds_up(obstacle, *herd)) {
      herd->prefix = std::string(*prefix);
      wake_those_that_pass(*herd, obstacle);
      return join(take_woken(*herd), obstacle);
    }
  }
  forget(wait);
  std::unique_ptr<Herd> alone = herd_of_one(wait);
  alone->names = wait.names;
  alone->prefix = where_it_holds_up(obstacle, *alone).value();
  join(std::move(alone), obstacle);
}

void Watches::wake(Wait& wait) {
  forget(wait);
  put_woken(herd_of_one(wait));
}

void Watches::wake_all(Watchers& watchers) {
  for (auto& [kind, herd] : watchers.herds) put_woken(std::move(herd));
  watchers.herds.clear();
}

void Watches::forget(Wait& wait) {
  Herd* herd = std::exchange(wait.herd, nullptr);
  if (herd == nullptr) return;
  if (herd->watching == nullptr) {
    std::unique_ptr<Herd> rest = take_woken(*herd);
    rest->waits.erase(wait.ticket);
    if (!rest->waits.empty()) put_woken(std::move(rest));
    return;
  }
  herd->waits.erase(wait.ticket);
  if (herd->waits.empty()) herd->watching->herds.erase(herd->place);
}

Wait* Watches::first_woken() const {
  return woken_.empty() ? nullptr : woken_.begin()->second->waits.begin()->second;
}

std::unique_ptr<Herd> Watches::take_woken(const Herd& herd) {
  return std::move(woken_.extract(herd.waits.begin()->first).mapped());
}

void Watches::put_woken(std::unique_ptr<Herd> herd) {
  herd->watching = nullptr;
  const Ticket first = herd->waits.begin()->first;
  woken_[first] = std::move(herd);
}

// Nobody waits for its own lock, or yields to a wait for it.
void Watches::wake_those_that_pass(Herd& herd, Obstacle obstacle) {
  const auto wake_if_member = [&](SessionId session) {
    if (Wait* wait = index_.find_wait(session); wait != nullptr && wait->herd == &herd) wake(*wait);
  };
  if (obstacle.hold != nullptr) return wake_if_member(obstacle.hold->place_by_age->session);
  if (!index_.holds_any(herd.waits.begin()->second->session)) return;

  // Whichever list is shorter is walked: the holds in the way of the one ahead, or the herd.
  size_t steps_left = herd.waits.size();
  const auto gives_up = [&](SessionId holder, Hold& /*hold*/) {
    wake_if_member(holder);
    return steps_left-- == 0;
  };
  if (obstacle.ahead->names.size() < steps_left && !index_.any_holder_against(*obstacle.ahead, gives_up))
    return;
  for (auto at = herd.waits.begin(); at != herd.waits.end();) {
    Wait& member = *(at++)->second;
    if (index_.waits_for_holds_of(*obstacle.ahead, member.session)) wake(member);
  }
}

void Watches::join(std::unique_ptr<Herd> herd, Obstacle obstacle) {
  const Wait& any = *herd->waits.begin()->second;
  Watchers& watchers = obstacle.hold != nullptr ? obstacle.hold->watchers : obstacle.ahead->watchers;
  const size_t length = obstacle.hold != nullptr ? name_of(*obstacle.hold).size() : std::string::npos;
  const auto [place, is_new] = watchers.herds.try_emplace(
      {any.mode, any.out_of_turn, index_.holds_any(any.session), herd->prefix.substr(0, length)});
  std::unique_ptr<Herd>& joined = place->second;
  if (is_new || joined->waits.size() < herd->waits.size()) std::swap(joined, herd);
  if (!is_new) absorb(*joined, *herd);
  joined->watching = &watchers;
  joined->place = place;
}

}  // namespace larch::state::old
