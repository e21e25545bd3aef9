#include "wire/write_set.h"

#include <utility>

#include "base/check.h"
#include "tree/spans.h"

namespace larch {

WriteSet WriteSet::of(const Command& command) {
  WriteSet write_set{spans_written(command)};
  std::erase_if(write_set.spans, [](const Span& span) { return span.empty(); });
  std::vector<Span> removed;
  if (const auto* commit = std::get_if<Commit>(&command)) removed = commit->cover;
  for (const Update& update : updates_of(command)) {
    if (removes(update)) removed.push_back(span_of(update));
  }
  removed = united(std::move(removed));
  write_set.marks.reserve(write_set.spans.size());
  for (const Span& span : write_set.spans)
    write_set.marks.push_back({Lineage::of(span), overlaps_any(removed, span)});
  return write_set;
}

WriteSet WriteSet::take(Command& command) {
  auto* commit = std::get_if<Commit>(&command);
  const std::shared_ptr<WriteSet> ahead = commit != nullptr ? std::exchange(commit->write_set, {}) : nullptr;
  if (ahead.use_count() != 1) return of(command);
  LARCH_CHECK(ahead->spans.size() <= commit->updates.size() + commit->cover.size());
  return std::move(*ahead);
}

}  // namespace larch
