#include "storage/compaction/deleted_spans.h"

#include <algorithm>

#include "base/check.h"

namespace larch::storage {
namespace {

// Beyond these, neighbours are joined with all that lies between them.
constexpr size_t kMostSpans = 4096;

void extend(std::string& end, const std::string& to) { end = std::max(end, to); }

}  // namespace

void DeletedSpans::add(const Span& span) {
  extend(ends_[span.begin], span.end);
  if (ends_.size() < kMostSpans) return;
  for (auto first = ends_.begin(); first != ends_.end();) {
    const auto second = std::next(first);
    LARCH_CHECK(second != ends_.end());
    extend(first->second, second->second);
    first = ends_.erase(second);
  }
}

void DeletedSpans::add(const DeletedSpans& others) {
  for (const auto& [begin, end] : others.ends_) add({begin, end});
}

std::string DeletedSpans::end_of_those_through(const std::string& last) const {
  std::string end;
  for (auto span = ends_.begin(); span != ends_.end() && span->first <= last; ++span)
    extend(end, span->second);
  return end;
}

Span DeletedSpans::first_slice(const std::string& last_at_most) const {
  return {first_key(), std::min(end_of_those_through(last_at_most), last_at_most)};
}

void DeletedSpans::drop_through(const std::string& last) {
  const std::string end = end_of_those_through(last);
  ends_.erase(ends_.begin(), ends_.upper_bound(last));
  if (const std::string rest = last + '\0'; rest < end) extend(ends_[rest], end);
}

}  // namespace larch::storage
