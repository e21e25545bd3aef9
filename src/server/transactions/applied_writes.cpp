#include "server/transactions/applied_writes.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr size_t kMostTerms = 1024;
constexpr InputNumber kEndOfDates{UINT64_MAX};

}  // namespace

void AppliedWrites::reach(Term term) {
  if (!term || (!starts_.empty() && starts_.rbegin()->first >= term)) return;
  starts_[term] = ++last_date_;
  if (starts_.size() > kMostTerms) starts_.erase(starts_.begin());
  if (!whole_after_) whole_after_ = {term};
}

void AppliedWrites::add(const state::Writes& writes, LogPoint through) {
  using Kind = state::Writes::Kind;
  writes.for_each([this](const state::Writes::Write& write) {
    const auto& [author, kind, span, result] = write;
    if (!author.place) return;
    reach(author.place.term);
    LARCH_CHECK(author.place.term == starts_.rbegin()->first);
    last_date_ = starts_.rbegin()->second + author.place.input.value;
    // One that was recovered from escrow may have been told, and read, at an earlier place.
    const bool is_sure = kind != Kind::some_sets && author.place.input;
    window_.add(last_date_, {author.session, author.number}, span, kind == Kind::removal, is_sure);
  });
  reach(through.term);
}

bool AppliedWrites::has_all_after(LogPoint place) const {
  return (whole_after_ && place >= whole_after_ && starts_.contains(place.term)) ||
         planted(Bug::trust_missed_writes);
}

InputNumber AppliedWrites::date_of(LogPoint place) const {
  const auto start = starts_.lower_bound(place.term);
  if (!place || start == starts_.end()) return kEndOfDates;
  if (start->first != place.term) return start->second - 1;
  // A leader's last inputs may have been lost with it.
  const InputNumber last = std::next(start) == starts_.end() ? kEndOfDates : std::next(start)->second - 1;
  return start->second + std::min(place.input.value, last - start->second);
}

}  // namespace larch::server
