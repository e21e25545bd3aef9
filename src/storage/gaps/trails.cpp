#include "storage/gaps/trails.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/files/keys.h"

namespace larch::storage {
namespace {

absl::string_view lookup(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

Trails::Watch::Watch(Trails& trails, Span span) : trails_(trails), span_(std::move(span)) {
  const MutexLock lock(trails_.mutex_);
  trails_.watches_.push_back(this);
  if (trails_.writing_ != nullptr) note(*trails_.writing_);
}

Trails::Watch::~Watch() {
  const MutexLock lock(trails_.mutex_);
  trails_.watches_.remove(this);
}

void Trails::Watch::note(const state::Changes& changes) {
  for (auto node = changes.nodes.lower_bound(span_.begin);
       node != changes.nodes.end() && node->first < span_.end; ++node) {
    if (node->second) set_.insert(node->first);
  }
}

void Trails::Watch::found_empty(Span run, Ground ground) {
  LARCH_CHECK(ground != Ground::untrodden);
  Runs dropped;  // Freed after the lock.
  const MutexLock lock(trails_.mutex_);
  if (trails_.fresh_.size() >= trails_.least_runs_) dropped = trails_.age();
  for (auto key = set_.lower_bound(run.begin); key != set_.end() && *key < run.end; ++key) {
    if (ground == Ground::bare) return;
    trails_.add({std::exchange(run.begin, *key + '\0'), *key}, ground);
  }
  trails_.add(std::move(run), ground);
}

void Trails::add(Span span, Ground ground) {
  if (span.empty()) return;
  auto run = fresh_.upper_bound(span.begin);
  // A new edition would take it from the views that are using it.
  if (run != fresh_.end() && run->second.begin <= span.begin && span.end <= run->first) {
    run->second.ground = std::max(run->second.ground, ground);
    return;
  }
  for (; run != fresh_.end() && run->second.begin < span.end; run = fresh_.erase(run)) {
    span = {std::min(span.begin, run->second.begin), std::max(span.end, run->first)};
    ground = std::max(ground, run->second.ground);
  }
  LARCH_CHECK(run == fresh_.begin() || std::prev(run)->first <= span.begin);
  fresh_.emplace(std::move(span.end), Run{std::move(span.begin), ++edition_, ground});
  any_ = true;
}

Trails::Runs Trails::age() {
  any_ = !fresh_.empty();
  next_aging_ = kNever;  // Until a write tells the time.
  return std::exchange(old_, std::exchange(fresh_, {}));
}

Trails::Stretch Trails::ahead_of(std::string_view position, uint64_t edition) const {
  static const std::string kEnd = all_keys().end;
  const MutexLock lock(mutex_);
  const std::string* edge = &kEnd;
  for (const Runs* runs : {&fresh_, &old_}) {
    const auto found = runs->upper_bound(lookup(position));
    if (found == runs->end()) continue;
    const auto& [end, run] = *found;
    if (run.begin <= position && run.edition <= edition) return {run.ground, end};
    edge = &std::min(*edge, run.begin <= position ? end : run.begin);
  }
  return {Ground::untrodden, *edge};
}

Trails::Stretch Trails::behind(std::string_view position, uint64_t edition) const {
  const MutexLock lock(mutex_);
  std::string_view edge;
  for (const Runs* runs : {&fresh_, &old_}) {
    const auto found = runs->lower_bound(lookup(position));
    if (found != runs->end() && found->second.begin < position) {
      if (found->second.edition <= edition) return {found->second.ground, found->second.begin};
      edge = std::max<std::string_view>(edge, found->second.begin);
    } else if (found != runs->begin()) {
      edge = std::max<std::string_view>(edge, std::prev(found)->first);
    }
  }
  return {Ground::untrodden, std::string(edge)};
}

void Trails::begin_write(Instant now, const state::Changes& changes) {
  Runs dropped;
  const MutexLock lock(mutex_);
  LARCH_CHECK(writing_ == nullptr);
  writing_ = &changes;
  for (Watch* watch : watches_) watch->note(changes);
  if (now >= next_aging_ || fresh_.size() + old_.size() > 2 * least_runs_) dropped = age();
  next_aging_ = std::min(next_aging_, now + kLeastLife);
  cut(fresh_, changes);
  cut(old_, changes);
}

void Trails::end_write() {
  const MutexLock lock(mutex_);
  writing_ = nullptr;
}

// Leapfrogs through the two sorted lists, so that the cost follows the shorter.
void Trails::cut(Runs& runs, const state::Changes& changes) {
  for (auto node = changes.nodes.begin(); node != changes.nodes.end();) {
    const auto run = runs.upper_bound(node->first);
    if (run == runs.end()) return;
    if (node->first < run->second.begin) {
      node = changes.nodes.lower_bound(run->second.begin);
      continue;
    }
    if (node->second && run->second.ground == Ground::bare) {
      runs.erase(run);
    } else if (const auto& [key, value] = *node; value) {
      Run lower{std::exchange(run->second.begin, key + '\0'), run->second.edition};
      if (run->second.begin == run->first) runs.erase(run);
      if (lower.begin < key) runs.emplace(key, std::move(lower));
    }
    ++node;
  }
}

}  // namespace larch::storage
