#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "state/merges/kill_set.h"
#include "state/merges/merge_marks.h"
#include "tree/reader.h"

namespace larch::state {

// Where a key of the subtree `from` lies in the subtree `to`.
inline std::string moved(std::string_view key, const Key& from, const Key& to) {
  return std::string(to.bytes).append(key.substr(from.bytes.size()));
}

// Nodes that no client can name lie under roots of their own, among the state machine's records.
inline constexpr std::string_view kHiddenPrefix{"\0t", 2};
inline Key hidden_root(std::string_view name) { return {std::string(kHiddenPrefix).append(name) + '\0'}; }
inline bool is_hidden(const Key& key) { return key.bytes.starts_with(kHiddenPrefix); }
inline Span all_hidden() { return {std::string(kHiddenPrefix), std::string(kHiddenPrefix) + '\xff'}; }

inline bool overlaps_subtree(const Span& span, const Key& root) {
  return root.bytes < span.end && (span.begin < root.bytes || span.begin.starts_with(root.bytes));
}

inline bool covers(const Span& outer, const Span& inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}

inline Span common(const Span& one, const Span& other) {
  return {std::max(one.begin, other.begin), std::min(one.end, other.end)};
}

// The part of a merge's source that goes to this span. It may be empty.
Span source_of(const Merge& merge, const Span& span);
// The parts of a running merge's source that must be copied before another merge starts. Merges may share
// what they have left to read, and nothing else.
std::array<Span, 3> in_way_of(const Merge& merge, const Merge& running);

// A merge that has taken effect, and is not fully copied. What is *left* of its source lies from `position`
// on, under no mark. Nothing writes there, nor where that goes, and no other merge has either left to write.
struct RunningMerge {
  Merge merge;
  std::string position;
  MarksId marks;
};

// A kill that has taken effect, though the store keeps its nodes, for a merge or until a step. They are those
// in `left` that lie under no mark.
struct RunningKill {
  Span left;
  MarksId marks;
  LARCH_FIELDS(left, marks)
  std::shared_ptr<const KillSet> only;  // Of a purge, which spares what lies between these.
};

struct Running {
  std::vector<RunningMerge> merges;
  std::vector<RunningKill> kills;
  size_t most_kills_passed = SIZE_MAX;  // Of purges. A cursor that passes more throws Error, `retry`.

  bool empty() const { return merges.empty() && kills.empty(); }
};

// The tree as it will be once these have all ended. A cursor outlasts the reader and the list.
class MergedReader final : public Reader {
 public:
  MergedReader(Reader& base, const Running& running) : base_(base), running_(running) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;

 private:
  Reader& base_;
  const Running& running_;
};

}  // namespace larch::state
