#include "storage/foresight.h"

namespace larch::storage {
namespace {

constexpr size_t kLargestValue = 256;
constexpr uint64_t kWritesPerSweep = 64;  // For the values that were only read, as by a condition.

}  // namespace

std::optional<std::string> Foresight::get(std::string_view key) {
  if (std::this_thread::get_id() != writer_.load(std::memory_order_relaxed)) return below_.get(key);
  {
    const std::lock_guard lock(mutex_);
    const auto found = sightings_.find(absl::string_view(key.data(), key.size()));
    if (found != sightings_.end() && found->second.reader == std::thread::id()) return found->second.value;
  }
  const Instant began = BootClock::now();
  std::optional<std::string> value = below_.get(key);
  time_unforeseen_ += BootClock::now() - began;
  return value;
}

std::optional<std::string> Foresight::foresee(std::string_view key, Index entry) {
  const std::string name(key);
  const std::thread::id self = std::this_thread::get_id();
  std::unique_lock lock(mutex_);
  const bool being_written = writing_ != nullptr && writing_->touches(Span::node({name}));
  if (entry > written_ && !being_written && sightings_.size() < most_values_) {
    sightings_.try_emplace(name, Sighting{entry, self});
  }
  lock.unlock();

  std::optional<std::string> value = below_.get(key);
  lock.lock();
  const auto found = sightings_.find(name);
  if (found == sightings_.end() || found->second.reader != self) return value;
  if (value && value->size() > kLargestValue) {
    sightings_.erase(found);
  } else {
    found->second = {entry, {}, value};
  }
  return value;
}

void Foresight::write(const state::Changes& changes) {
  writer_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  std::unique_lock lock(mutex_);
  writing_ = &changes;
  written_ = changes.bookmark.index;
  if (++writes_ % kWritesPerSweep == 0) {
    absl::erase_if(sightings_, [this](const auto& each) { return each.second.entry <= written_; });
  }
  for (const Span& span : changes.cleared) {
    if (!span.empty()) sightings_.erase(sightings_.lower_bound(span.begin), sightings_.lower_bound(span.end));
  }
  for (auto node = changes.nodes.begin(); node != changes.nodes.end() && !sightings_.empty(); ++node) {
    sightings_.erase(node->first);
  }
  lock.unlock();
  below_.write(changes);
  lock.lock();
  writing_ = nullptr;
}

}  // namespace larch::storage
