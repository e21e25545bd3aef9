#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "tree/reader.h"

namespace larch::state {

// Where a store stands in the log. `consensus` is opaque here: what Raft needs to start from that index.
struct Bookmark {
  Index index;
  std::string consensus;
  LARCH_FIELDS(index, consensus)
  LARCH_ADDED_FIELDS()
};

// One atomic step: first the spans are emptied, then the nodes are set or, without a value, removed.
struct Changes {
  std::vector<Span> cleared;
  absl::btree_map<std::string, std::optional<std::string>> nodes;
  Bookmark bookmark;

  bool touches(const Span& span) const {
    const auto first = nodes.lower_bound(span.begin);
    return (first != nodes.end() && first->first < span.end) ||
           std::ranges::any_of(cleared, [&](const Span& each) { return each.overlaps(span); });
  }
};

// A store that is short of memory revokes what is pinned, but spares a scan of everything, which may take
// hours. It never revokes the feed's.
enum class Grip { walk, whole_scan, feed };
// So many cursors of a whole scan, made one after another, can move at once.
inline constexpr size_t kLanesOfScan = 16;

// The tree and the state machine's own records, whose keys start with a zero byte and then a letter.
// One thread writes while any number read. An I/O error stops the process.
class Store : public Reader {
 public:
  // Visible when it returns, and durable some time later. A crash goes back to the end of some earlier write.
  virtual void write(const Changes& changes) = 0;
  // The same, but it may save a copy.
  virtual void take(Changes&& changes) { write(changes); }
  virtual Bookmark bookmark() = 0;
  // No crash goes back past this.
  virtual Index durable_index() = 0;
  // Starts making every write so far durable, without waiting.
  virtual void start_flush() = 0;
  // The store as it is now, for as long as the result is kept. Any thread may read it.
  virtual std::shared_ptr<Reader> pin(Grip grip) = 0;
  // The memory that views may take for changes that they show and their pins don't.
  virtual size_t room_for_views() const { return SIZE_MAX; }
  // Sorted positions, about a table apart, at which to divide a scan. Any thread's call, and a slow one.
  virtual std::vector<std::string> landmarks() { return {}; }
  // A cursor that leaves the way clear for those that follow within seconds: they need not step over the
  // deleted keys that it did. Any thread's call.
  virtual std::unique_ptr<Cursor> scout(Span span) { return cursor(std::move(span)); }
};

// The span, in order, cut at each of the store's landmarks.
inline std::vector<Span> ranges_of(const Span& span, const std::vector<std::string>& landmarks) {
  std::vector<Span> ranges{span};
  for (auto cut = std::ranges::upper_bound(landmarks, span.begin); cut != landmarks.end() && *cut < span.end;
       ++cut) {
    ranges.back().end = *cut;
    ranges.push_back({*cut, span.end});
  }
  return ranges;
}

}  // namespace larch::state
