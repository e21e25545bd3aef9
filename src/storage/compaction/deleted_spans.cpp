#include "storage/compaction/deleted_spans.h"

#include <algorithm>

namespace larch::storage {
namespace {

// Beyond these, neighbours are joined with all that lies between them.
constexpr size_t kMostSpans = 4096;

void extend(std::string& end, const std::string& to) { end = std::max(end, to); }

}  // namespace

void DeletedSpans::add(const Span& span) {
  const std::lock_guard lock(mutex_);
  extend(added_[span.begin], span.end);
  if (added_.size() < kMostSpans) return;
  for (auto first = added_.begin(); first != added_.end();) {
    const auto second = std::next(first);
    extend(first->second, second->second);
    first = added_.erase(second);
  }
}

bool DeletedSpans::sweep(const LastKey& last_key, const std::function<bool(const Span&)>& compact) {
  if (!finish_round(last_key, compact)) return false;
  {
    const std::lock_guard lock(mutex_);
    round_.swap(added_);
  }
  return finish_round(last_key, compact);
}

bool DeletedSpans::finish_round(const LastKey& last_key, const std::function<bool(const Span&)>& compact) {
  while (!round_.empty()) {
    const std::string begin = round_.begin()->first;
    const std::string last = last_key(begin);
    const auto beyond = round_.upper_bound(last);
    std::string end;
    for (auto span = round_.begin(); span != beyond; ++span) extend(end, span->second);
    if (!compact({begin, std::min(end, last)})) return false;
    round_.erase(round_.begin(), beyond);
    if (const std::string rest = last + '\0'; rest < end) extend(round_[rest], end);
  }
  return true;
}

}  // namespace larch::storage
