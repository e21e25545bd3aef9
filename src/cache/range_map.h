#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "cache/range.h"

namespace larch::cache {

// Where a read stands: it needs the keys from `key` on, or in reverse those before `key`.
struct Position {
  std::string_view key;
  bool reverse = false;

  bool within(const Span& span) const {
    return reverse ? span.begin < key && key <= span.end : span.contains(key);
  }
};

// Ranges that don't overlap, in order, each with its holder's own record.
template <class Record>
class RangeMap {
 public:
  struct Entry : Record {
    std::shared_ptr<const Range> range;
    bool used = true;  // Since the hand last passed.
  };
  using Map = std::map<std::string, Entry, std::less<>>;  // By the beginning of the span.
  using Iterator = typename Map::iterator;

  Iterator begin() { return entries_.begin(); }
  Iterator end() { return entries_.end(); }
  size_t size() const { return entries_.size(); }
  size_t bytes() const { return bytes_; }

  // The first range that lies wholly after the position.
  Iterator after(Position position) {
    return position.reverse ? entries_.lower_bound(position.key) : entries_.upper_bound(position.key);
  }
  Iterator find(Position position) {
    auto at = after(position);
    return at != begin() && position.within((--at)->second.range->span()) ? at : end();
  }
  // Calls visit(iterator), which may erase or replace that one range.
  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) {
    auto at = after({span.begin});
    if (at != begin() && std::prev(at)->second.range->span().end > span.begin) --at;
    while (at != end() && at->first < span.end) visit(at++);
  }

  // The span must not be empty, nor overlap another.
  Iterator insert(std::shared_ptr<const Range> range, Record record) {
    bytes_ += range->bytes();
    std::string key = range->span().begin;
    return entries_.emplace(std::move(key), Entry{std::move(record), std::move(range)}).first;
  }
  // In place of those that it overlaps. Then it evicts, perhaps even this one, until all fit.
  void put(std::shared_ptr<const Range> range, Record record, size_t max_bytes) {
    for_overlapping(range->span(), [&](Iterator at) { erase(at); });
    insert(std::move(range), std::move(record));
    while (bytes_ > max_bytes) erase(coldest());
  }
  // With a range of the same span.
  void replace(Iterator at, std::shared_ptr<const Range> range) {
    bytes_ += range->bytes() - at->second.range->bytes();
    at->second.range = std::move(range);
  }
  void erase(Iterator at) {
    bytes_ -= at->second.range->bytes();
    entries_.erase(at);
  }
  void clear() {
    entries_.clear();
    bytes_ = 0;
  }

  // The next to evict, by the clock algorithm. There must be one.
  Iterator coldest() {
    for (auto at = entries_.lower_bound(hand_);; ++at) {
      if (at == end()) at = begin();
      if (std::exchange(at->second.used, false)) continue;
      hand_ = at->first;
      return at;
    }
  }

 private:
  Map entries_;
  size_t bytes_ = 0;
  std::string hand_;
};

}  // namespace larch::cache
