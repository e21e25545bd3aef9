#include "storage/write_behind.h"

#include <pthread.h>

#include "base/check.h"

namespace larch::storage {

WriteBehind::WriteBehind(state::Store& below, size_t least_changes)
    : below_(below),
      least_changes_(least_changes),
      writer_([this](const std::stop_token& stop) { keep_writing(stop); }) {}

WriteBehind::~WriteBehind() { wait_for(pending()); }

WriteBehind::Batch WriteBehind::pending() {
  const MutexLock lock(mutex_);
  return pending_;
}

void WriteBehind::wait_for(const Batch& batch) {
  if (!batch) return;
  MutexLock lock(mutex_);
  while (pending_ == batch) written_.wait(lock);
}

std::optional<std::string> WriteBehind::get(std::string_view key) {
  if (const Batch batch = pending()) {
    const auto found = batch->nodes.find(absl::string_view(key.data(), key.size()));
    if (found != batch->nodes.end()) return found->second;
    for (const Span& cleared : batch->cleared) {
      if (cleared.contains(key)) return std::nullopt;
    }
  }
  return below_.get(key);
}

std::unique_ptr<Cursor> WriteBehind::cursor(Span span) {
  if (const Batch batch = pending(); batch && batch->touches(span)) wait_for(batch);
  return below_.cursor(std::move(span));
}

std::unique_ptr<Cursor> WriteBehind::scout(Span span) {
  if (const Batch batch = pending(); batch && batch->touches(span)) wait_for(batch);
  return below_.scout(std::move(span));
}

void WriteBehind::take(state::Changes&& changes) {
  if (changes.nodes.size() < least_changes_ && changes.cleared.empty()) {
    wait_for(pending());
    return below_.write(changes);
  }
  Batch next = std::make_shared<const state::Changes>(std::move(changes));
  wait_for(pending());
  {
    const MutexLock lock(mutex_);
    LARCH_CHECK(pending_ == nullptr);  // There is one writer.
    pending_ = std::move(next);
  }
  arrived_.notify_one();
}

void WriteBehind::keep_writing(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "store-writer");
  MutexLock lock(mutex_);
  const auto has_work = [this] {
    mutex_.assume_held();
    return pending_ != nullptr;
  };
  while (arrived_.wait(lock, stop, has_work)) {
    Batch batch = pending_;
    lock.unlock();
    below_.write(*batch);
    lock.lock();
    LARCH_CHECK(pending_ == batch);
    pending_.reset();
    lock.unlock();
    written_.notify_all();
    batch.reset();
    lock.lock();
  }
}

state::Bookmark WriteBehind::bookmark() {
  wait_for(pending());
  return below_.bookmark();
}

void WriteBehind::start_flush() {
  wait_for(pending());
  below_.start_flush();
}

std::shared_ptr<Reader> WriteBehind::pin(state::Grip grip) {
  wait_for(pending());
  return below_.pin(grip);
}

}  // namespace larch::storage
