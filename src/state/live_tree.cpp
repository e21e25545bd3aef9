#include "state/live_tree.h"

#include <utility>

#include "state/merged_reader.h"

namespace larch::state {

LiveTree::LiveTree(Store& store, std::vector<Merge> merges) : store_(store) { publish(std::move(merges)); }

void LiveTree::write(const Changes& changes, std::vector<Merge> merges) {
  const std::lock_guard lock(mutex_);
  version_ = (version_ + 2) | 1;  // Sends readers to the mutex.
  store_.write(changes);
  publish(std::move(merges));
}

void LiveTree::read(absl::FunctionRef<void(Reader&)> scan) const {
  for (uint64_t version = version_;; version = version_) {
    if (version % 2 == 0) {
      scan(store_);
    } else {
      std::unique_lock lock(mutex_);
      version = version_;
      const auto merges = merges_;
      lock.unlock();
      MergedReader reader(store_, *merges);
      scan(reader);
    }
    if (version == version_) return;
  }
}

void LiveTree::publish(std::vector<Merge> merges) {
  merges_ = std::make_shared<const std::vector<Merge>>(std::move(merges));
  version_ = (version_ | 1) + (merges_->empty() ? 1 : 2);
}

}  // namespace larch::state
