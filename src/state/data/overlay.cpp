#include "state/data/overlay.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "state/data/union_cursor.h"

namespace larch::state {
namespace {

absl::string_view lookup(std::string_view key) { return {key.data(), key.size()}; }

// The span that holds the key, or end().
Overlay::Cleared::const_iterator covering(const Overlay::Cleared& cleared, std::string_view key) {
  const auto after = cleared.upper_bound(key);
  return after != cleared.begin() && key < std::prev(after)->second ? std::prev(after) : cleared.end();
}

// Over the changed nodes that have values.
class SetNodesCursor final : public Cursor {
 public:
  SetNodesCursor(const Overlay::Nodes& nodes, Span span) : nodes_(nodes), span_(std::move(span)) {}

  bool seek(std::string_view position) override {
    at_ = nodes_.lower_bound(lookup(std::max<std::string_view>(position, span_.begin)));
    return skip_removed();
  }
  bool seek_before(std::string_view position) override {
    at_ = nodes_.lower_bound(lookup(std::min<std::string_view>(position, span_.end)));
    return previous();
  }
  bool next() override {
    ++at_;
    return skip_removed();
  }
  bool previous() override {
    while (at_ != nodes_.begin() && (--at_)->first >= span_.begin) {
      if (at_->second) return true;
    }
    return false;
  }
  std::string_view key() const override { return at_->first; }
  std::string_view value() const override { return *at_->second; }

 private:
  bool skip_removed() {
    for (; at_ != nodes_.end() && at_->first < span_.end; ++at_) {
      if (at_->second) return true;
    }
    return false;
  }

  const Overlay::Nodes& nodes_;
  Span span_;
  Overlay::Nodes::const_iterator at_;
};

// Over the base's nodes that no change has touched. It crosses a cleared span with one seek.
class UntouchedCursor final : public Cursor {
 public:
  UntouchedCursor(std::unique_ptr<Cursor> base, const Overlay::Nodes& nodes, const Overlay::Cleared& cleared)
      : base_(std::move(base)), nodes_(nodes), cleared_(cleared) {}

  bool seek(std::string_view position) override { return skip(base_->seek(position), true); }
  bool seek_before(std::string_view position) override { return skip(base_->seek_before(position), false); }
  bool next() override { return skip(base_->next(), true); }
  bool previous() override { return skip(base_->previous(), false); }
  std::string_view key() const override { return base_->key(); }
  std::string_view value() const override { return base_->value(); }

 private:
  bool skip(bool found, bool forward) {
    while (found) {
      if (const auto span = covering(cleared_, key()); span != cleared_.end()) {
        found = forward ? base_->seek(span->second) : base_->seek_before(span->first);
      } else if (nodes_.contains(lookup(key()))) {
        found = forward ? base_->next() : base_->previous();
      } else {
        break;
      }
    }
    return found;
  }

  std::unique_ptr<Cursor> base_;
  const Overlay::Nodes& nodes_;
  const Overlay::Cleared& cleared_;
};

}  // namespace

std::optional<std::string> Overlay::get(std::string_view key) {
  if (const auto node = nodes_.find(lookup(key)); node != nodes_.end()) return node->second;
  if (covering(cleared_, key) != cleared_.end()) return std::nullopt;
  return base_.get(key);
}

std::unique_ptr<Cursor> Overlay::cursor(Span span) {
  const auto first_node = nodes_.lower_bound(span.begin);
  const bool has_nodes = first_node != nodes_.end() && first_node->first < span.end;
  const auto later = cleared_.lower_bound(span.end);
  const bool has_cleared = later != cleared_.begin() && std::prev(later)->second > span.begin;
  if (!has_nodes && !has_cleared) return base_.cursor(std::move(span));
  auto untouched = std::make_unique<UntouchedCursor>(base_.cursor(span), nodes_, cleared_);
  return union_of(std::make_unique<SetNodesCursor>(nodes_, std::move(span)), std::move(untouched));
}

void Overlay::put(std::string key, std::optional<std::string> value) {
  bytes_ += key.size() + (value ? value->size() : 0);
  nodes_.insert_or_assign(std::move(key), std::move(value));
}

void Overlay::clear(Span span) {
  bytes_ += span.begin.size() + span.end.size();
  nodes_.erase(nodes_.lower_bound(span.begin), nodes_.lower_bound(span.end));
  if (const auto earlier = covering(cleared_, span.begin); earlier != cleared_.end())
    span.begin = earlier->first;
  for (auto at = cleared_.lower_bound(span.begin); at != cleared_.end() && at->first < span.end;) {
    span.end = std::max(span.end, at->second);
    at = cleared_.erase(at);
  }
  cleared_.emplace(std::move(span.begin), std::move(span.end));
}

void Overlay::copy_into(Overlay& other, const Span& span) const {
  for (auto at = cleared_.lower_bound(span.end); at != cleared_.begin() && (--at)->second > span.begin;)
    other.clear({at->first, at->second});
  for (auto at = nodes_.lower_bound(span.begin); at != nodes_.end() && at->first < span.end; ++at)
    other.put(at->first, at->second);
}

Changes Overlay::take() {
  Changes changes;
  changes.nodes.swap(nodes_);
  for (auto& [begin, end] : cleared_) changes.cleared.push_back({begin, std::move(end)});
  cleared_.clear();
  bytes_ = 0;
  return changes;
}

}  // namespace larch::state
