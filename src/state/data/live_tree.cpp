#include "state/data/live_tree.h"

#include <algorithm>
#include <utility>

#include "tree/spans.h"

namespace larch::state {

LiveTree::LiveTree(Store& store, Running running) : store_(store), running_(std::move(running)) {
  watch(running_, {});
}

void LiveTree::write(Changes&& changes, std::optional<Running> running) {
  if (!running && !has_running()) return store_.take(std::move(changes));
  const MutexLock lock(write_mutex_);
  if (running) watch(running_, *running);
  store_.take(std::move(changes));
  if (!running) return;
  running_ = *std::move(running);
  watch(running_, {});
}

void LiveTree::watch(const Running& some, const Running& more) {
  std::vector<Span> spans;
  for (const Running* running : {&some, &more}) {
    for (const RunningMerge& each : running->merges) spans.push_back(Span::subtree(each.merge.destination));
    for (const RunningKill& kill : running->kills) spans.push_back(kill.left);
  }
  spans = united(std::move(spans));
  const MutexLock lock(watched_mutex_);
  if (spans == watched_) return;
  watched_.swap(spans);
  version_ = (version_ | 1) + (watched_.empty() ? 1 : 2);
}

std::vector<RunningMerge> LiveTree::merges() {
  if (version_ % 2 == 0) return {};
  const MutexLock lock(write_mutex_);
  return running_.merges;
}

bool LiveTree::is_watched(const Span& span) const {
  const MutexLock lock(watched_mutex_);
  return std::ranges::any_of(watched_, [&](const Span& each) { return each.overlaps(span); });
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

std::unique_ptr<Cursor> LiveTree::cursor(Span span, Reader& store, size_t most_kills_passed) {
  for (uint64_t version = version_; version % 2 == 0 || !is_watched(span); version = version_) {
    std::unique_ptr<Cursor> plain = store.cursor(span);
    if (version == version_) return plain;
  }
  const MutexLock lock(write_mutex_);
  running_.most_kills_passed = most_kills_passed;
  return MergedReader(store, running_).cursor(std::move(span));
}

}  // namespace larch::state
