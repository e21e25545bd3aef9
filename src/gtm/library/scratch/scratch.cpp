#include "gtm/library/scratch/scratch.h"

#include <fmt/core.h>

#include <thread>

#include "gtm/library/globals/groups.h"
#include "gtm/library/jobs/job_numbers.h"
#include "tree/subscript.h"

namespace larch::gtm {
namespace {

// A job often tells of its results just before it halts, which is when they come within reach.
constexpr Duration kPatience = 1s;
constexpr Duration kPause = 50ms;
constexpr size_t kMostRemembered = 16384;

// A whole number of eight digits is its exponent, and then at most four pairs of them.
bool looks_like_job(std::string_view subscript) {
  constexpr char kEightDigits = '\xc6';
  return subscript.starts_with(kEightDigits) && subscript.size() <= 5;
}

// Held by a process that has moved its scratch nodes to Larch.
Key sharing_lock(pid_t job) { return Key::of(local_lock_name("%LarchShares"), job); }

}  // namespace

Scratch::Place Scratch::look_at(std::string_view key) {
  if (key.empty()) return {Side::above};
  std::string_view rest = key;
  if (!process_.settings().is_local(subscript::take(rest))) return {Side::plain};
  for (size_t depth = 0; depth < kJobDepth; ++depth) {
    if (rest.empty()) return {Side::above};
    const std::string_view next = subscript::take(rest);
    if (!looks_like_job(next)) continue;
    if (own_job_.empty()) subscript::encode(process_.interpreter().job().string(), own_job_);
    const Side side = next != own_job_ ? Side::foreign : is_sharing_ ? Side::shared : Side::own;
    key.remove_suffix(rest.size());
    if (side == Side::own) last_root_ = key;
    return {side, key.size()};
  }
  return {Side::shared};
}

// The lock is shared, so that two who ask don't take each other for its holder.
bool Scratch::is_locked(Key name) {
  Result result = process_.execute(Lock{{name}, LockMode::shared, 0ms});
  if (result.status == Status::lock_timeout) return true;
  or_throw(std::move(result));
  or_throw(process_.execute(Unlock{{std::move(name)}, LockMode::shared}));
  return false;
}

void Scratch::check_reachable(std::string_view key, Place place) {
  const pid_t job = std::stoi(Key{std::string(key.substr(0, place.root))}.last_subscript());
  if (reachable_.contains(job)) return;
  const Instant last = BootClock::now() + kPatience;
  while (is_locked(JobNumbers::lock_name(job)) && !is_locked(sharing_lock(job))) {
    if (BootClock::now() >= last) {
      throw Error(Status::invalid,
                  fmt::format("job {0} keeps its part of ^{1} in its own memory. To share that, leave {1} "
                              "out of `larch gtm-env --local`",
                              job, subscript::take(key)));
    }
    std::this_thread::sleep_for(kPause);
  }
  if (reachable_.size() == kMostRemembered) reachable_.clear();
  reachable_.insert(job);
}

// An earlier process with the same number may have left nodes, which this one has never seen.
void Scratch::copy_out(const std::function<Result(Command)>& execute) {
  Groups groups(execute);
  std::string_view root;
  for (const auto* node = nodes_.first_from(""); node != nullptr; node = nodes_.after(*node)) {
    if (root.empty() || !node->key().starts_with(root)) {
      root = node->key().substr(0, place_of(node->key()).root);
      groups.add(Kill{{std::string(root)}});
    }
    groups.add(Set{{std::string(node->key())}, std::string(node->value())});
  }
  groups.send();
}

void Scratch::share() {
  if (is_sharing_ || process_.settings().local_globals.empty()) return;
  copy_out([this](Command group) { return process_.execute(std::move(group)); });
  const pid_t job = std::stoi(std::string(process_.interpreter().job().string()));
  or_throw(process_.execute(Lock{{sharing_lock(job)}}));
  is_sharing_ = true;
  last_root_.clear();
  nodes_.kill("");
}

void Scratch::leave() try {
  copy_out([this](Command group) { return process_.execute_at_exit(std::move(group)); });
} catch (const Error& error) {
  tell_user("W-SCRATCH", fmt::format("the scratch nodes that it left may be lost: {}", error.what()));
}

}  // namespace larch::gtm
