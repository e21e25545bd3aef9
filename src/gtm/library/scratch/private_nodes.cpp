#include "gtm/library/scratch/private_nodes.h"

#include <fmt/core.h>
#include <malloc.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "tree/key.h"
#include "tree/status.h"

namespace larch::gtm {
namespace {

// A node's header, the allocator's share, and its place in the tree.
constexpr size_t kNodeOverhead = 32;
// Giving memory back walks the whole heap, so it is done only after a large report.
constexpr size_t kWorthReturning = 16 << 20;

uint64_t word_at(std::string_view text, size_t at) {
  uint64_t word = 0;
  std::memcpy(&word, text.data() + at, sizeof word);
  return __builtin_bswap64(word);
}

}  // namespace

inline int PrivateNodes::compare(std::string_view one, std::string_view other) {
  const size_t size = std::min(one.size(), other.size());
  if (size < sizeof(uint64_t)) return one.compare(other);
  const size_t last = size - sizeof(uint64_t);
  for (size_t at = 0;; at = std::min(at + sizeof(uint64_t), last)) {
    if (word_at(one, at) != word_at(other, at)) return word_at(one, at) < word_at(other, at) ? -1 : 1;
    if (at == last) return static_cast<int>(one.size() - other.size());
  }
}

PrivateNodes::~PrivateNodes() {
  keep();
  kill("");
}

bool PrivateNodes::seek(std::string_view position) {
  const auto order = [&] { return place_ != tree_.end() ? compare(place_->node->key(), position) : 1; };
  if (const int last = order(); last < 0) {
    ++place_;
    if (const int next = order(); next >= 0) return next == 0;
  } else if (last == 0 || place_ == tree_.begin() || compare(std::prev(place_)->node->key(), position) < 0) {
    return last == 0;
  }
  place_ = tree_.lower_bound(position);
  return order() == 0;
}

const PrivateNodes::Node* PrivateNodes::find(std::string_view key) {
  return seek(key) ? place_->node : nullptr;
}

const PrivateNodes::Node* PrivateNodes::first_from(std::string_view position) {
  seek(position);
  return here();
}

const PrivateNodes::Node* PrivateNodes::last_before(std::string_view position) {
  seek(position);
  return place_ != tree_.begin() ? (--place_)->node : nullptr;
}

const PrivateNodes::Node* PrivateNodes::after(const Node& node) {
  if (here() != &node) seek(node.key());
  ++place_;
  return here();
}

bool PrivateNodes::has_room(std::string_view key, std::string_view value) const {
  return bytes_ + key.size() + value.size() + kNodeOverhead + changes_.size() * sizeof(Change) <= max_bytes_;
}

void PrivateNodes::set(std::string_view key, std::string_view value) {
  LARCH_CHECK(key.size() < kMaxKeyBytes && value.size() <= kMaxValueBytes);
  if (!has_room(key, value)) {
    throw Error(Status::limit,
                fmt::format("this process's own scratch nodes would take over {} MiB", max_bytes_ >> 20));
  }
  auto* const node = new (::operator new(sizeof(Node) + key.size() + value.size())) Node;
  node->key_size_ = key.size();
  node->value_size_ = value.size();
  std::ranges::copy(value, std::ranges::copy(key, reinterpret_cast<char*>(node + 1)).out);
  bytes_ += key.size() + value.size() + kNodeOverhead;
  peak_bytes_ = std::max(peak_bytes_, bytes_);
  if (seek(key)) return record({std::exchange(place_->node, node), node});
  place_ = tree_.insert(place_, {node});
  record({nullptr, node});
}

void PrivateNodes::kill(std::string_view root) {
  seek(root);
  kill_from_here(root);
}

void PrivateNodes::kill_descendants(std::string_view root) {
  if (seek(root)) ++place_;
  kill_from_here(root);
}

void PrivateNodes::kill_from_here(std::string_view root) {
  auto end = place_;
  for (; end != tree_.end() && end->node->key().starts_with(root); ++end) record({end->node, nullptr});
  place_ = tree_.erase(place_, end);
  return_memory();
}

void PrivateNodes::zkill(std::string_view key) {
  if (find(key) == nullptr) return;
  record({place_->node, nullptr});
  place_ = tree_.erase(place_);
}

PrivateNodes::Mark PrivateNodes::mark() {
  is_recording_ = true;
  return changes_.size();
}

void PrivateNodes::undo_to(Mark mark) {
  LARCH_CHECK(is_recording_ && mark <= changes_.size());
  for (; changes_.size() > mark; changes_.pop_back()) {
    const auto [before, after] = changes_.back();
    seek((after != nullptr ? after : before)->key());
    if (after == nullptr) {
      place_ = tree_.insert(place_, {before});
      continue;
    }
    LARCH_CHECK(here() == after);
    if (before != nullptr) {
      place_->node = before;
    } else {
      place_ = tree_.erase(place_);
    }
    release(after);
  }
}

void PrivateNodes::keep() {
  is_recording_ = false;
  for (const Change& change : std::exchange(changes_, {})) release(change.before);
  return_memory();
}

void PrivateNodes::record(Change change) {
  if (is_recording_) {
    changes_.push_back(change);
  } else {
    release(change.before);
  }
}

void PrivateNodes::release(Node* node) {
  if (node == nullptr) return;
  bytes_ -= node->key().size() + node->value().size() + kNodeOverhead;
  ::operator delete(node);
}

void PrivateNodes::return_memory() {
  if (peak_bytes_ < 2 * bytes_ + kWorthReturning) return;
  peak_bytes_ = bytes_;
  ::malloc_trim(0);
}

}  // namespace larch::gtm
