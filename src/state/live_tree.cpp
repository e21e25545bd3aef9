#include "state/live_tree.h"

#include <algorithm>
#include <utility>

namespace larch::state {

LiveTree::LiveTree(Store& store, std::vector<RunningMerge> merges)
    : store_(store), merges_(std::move(merges)) {
  watch(merges_, {});
}

void LiveTree::write(const Changes& changes, std::optional<std::vector<RunningMerge>> merges) {
  if (!merges && merges_.empty()) return store_.write(changes);
  const std::lock_guard lock(write_mutex_);
  if (merges) watch(merges_, *merges);
  store_.write(changes);
  if (!merges) return;
  merges_ = *std::move(merges);
  watch(merges_, {});
}

void LiveTree::watch(const std::vector<RunningMerge>& some, const std::vector<RunningMerge>& more) {
  std::vector<Key> destinations;
  for (const auto* merges : {&some, &more}) {
    for (const RunningMerge& running : *merges) destinations.push_back(running.merge.destination);
  }
  std::ranges::sort(destinations);
  destinations.erase(std::unique(destinations.begin(), destinations.end()), destinations.end());
  if (destinations == watched_) return;
  const std::lock_guard lock(watched_mutex_);
  watched_.swap(destinations);
  version_ = (version_ | 1) + (watched_.empty() ? 1 : 2);
}

std::vector<RunningMerge> LiveTree::merges() {
  if (version_ % 2 == 0) return {};
  const std::lock_guard lock(write_mutex_);
  return merges_;
}

bool LiveTree::is_watched(const Span& span) const {
  const std::lock_guard lock(watched_mutex_);
  return std::ranges::any_of(watched_, [&](const Key& root) { return overlaps_subtree(span, root); });
}

std::optional<std::string> LiveTree::get(std::string_view key) {
  const auto node = [&] { return Span::node({std::string(key)}); };
  if (const uint64_t version = version_; version % 2 == 0 || !is_watched(node())) {
    std::optional<std::string> value = store_.get(key);
    if (version == version_) return value;
  }
  // Unlike a get, a cursor reads no disk while it holds the mutex.
  const std::unique_ptr<Cursor> found = cursor(node());
  return found->seek(key) ? std::optional<std::string>(found->value()) : std::nullopt;
}

std::unique_ptr<Cursor> LiveTree::cursor(Span span, Reader& store) {
  for (uint64_t version = version_; version % 2 == 0 || !is_watched(span); version = version_) {
    std::unique_ptr<Cursor> plain = store.cursor(span);
    if (version == version_) return plain;
  }
  const std::lock_guard lock(write_mutex_);
  return MergedReader(store, merges_).cursor(std::move(span));
}

}  // namespace larch::state
