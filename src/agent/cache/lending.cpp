// What the cache lends to one session, for reads that pass its deferred writes.
#include <algorithm>

#include "agent/cache/cache.h"
#include "tree/reach.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxLoanBytes = 256 << 10;  // The borrower copies a loan for each write to it.
constexpr size_t kMaxJoinedBytes = 16 << 10;

}  // namespace

bool Cache::may_lend(const Holdings::Entry& entry, SessionId borrower) const {
  bool is_quiet = true;
  being_written_.for_overlapping(entry.range->span(), [&](const Span& /*span*/, const Exchange& by) {
    is_quiet = is_quiet && std::get<SessionId>(by) == borrower &&
               std::holds_alternative<Batch>(writes_.at(by).command);
  });
  return entry.id && is_quiet;
}

std::optional<wire::Lent> Cache::lend(Instant now, const wire::Borrow& borrow, size_t largest_copy) {
  Holdings::Map& ranges = holdings_.ranges();
  const auto missed = ranges.find({borrow.position, borrow.reverse});
  if (!holdings_.can_copy() || now >= holdings_.lease_end() || missed == ranges.end() ||
      !may_lend(missed->second, borrow.session) ||
      missed->second.range->bytes() > std::min(largest_copy, kMaxLoanBytes)) {
    return std::nullopt;
  }
  if (missed->second.borrowed) turns_.on_read(borrow.session, borrow.read);

  // The ranges that the read has crossed are joined to it. Else a look at the head of a queue would have to
  // cross every piece that its consumer has emptied.
  const Span reach = span_within_reach(borrow.read);
  size_t joined_bytes = 0;
  const auto joins = [&](Holdings::Iterator added, Holdings::Iterator before) {
    const cache::Range& range = *added->second.range;
    joined_bytes += range.bytes_in(range.span());
    return before->second.range->span().end == std::next(before)->first && range.span().overlaps(reach) &&
           joined_bytes <= kMaxJoinedBytes && may_lend(added->second, borrow.session);
  };
  auto first = missed;
  auto end = std::next(missed);
  while (!borrow.reverse && first != ranges.begin() && joins(std::prev(first), std::prev(first))) --first;
  while (borrow.reverse && end != ranges.end() && joins(end, std::prev(end))) ++end;

  const Span span{first->first, std::prev(end)->second.range->span().end};
  Nodes nodes;
  for (; first != end; ++first) {
    Holdings::Entry& entry = first->second;
    entry.used = entry.was_read = true;
    entry.unread_refills = 0;
    nodes.packed += entry.range->nodes_in(span).packed;
  }
  ++counters_.loans;
  return holdings_.loans().lend(now, borrow.session, span, std::move(nodes));
}

}  // namespace larch::agent
