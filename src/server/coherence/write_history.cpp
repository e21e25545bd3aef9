#include "server/coherence/write_history.h"

#include <algorithm>
#include <utility>

#include "tree/transaction/reach.h"

namespace larch::server {

bool WriteHistory::is_expected(const Span& span, SessionId session) const {
  bool found = false;
  expected_.for_overlapping(span, [&](const Span& write, SessionId writer) {
    found = found || (write == span && writer == session);
  });
  return found;
}

void WriteHistory::unpin(InputNumber input) {
  if (--pins_.at(input) == 0) pins_.erase(input);
}

void WriteHistory::forget_unpinned() {
  written_.forget_through(pins_.empty() ? proposer_.last_applied() : pins_.begin()->first);
}

bool WriteHistory::has_unapplied_write(const Span& span) const {
  return written_.may_touch(proposer_.last_applied(), span);
}

bool WriteHistory::could_change(const std::vector<Read>& reads) const {
  return last_write_ > proposer_.last_applied() && std::ranges::any_of(reads, [this](const Read& read) {
           const Span span = span_within_reach(read);
           return !span.empty() && has_unapplied_write(span);
         });
}

std::optional<std::vector<InputNumber>> WriteHistory::unapplied_writers_of(
    const std::vector<Span>& spans) const {
  constexpr InputNumber kAll{UINT64_MAX};
  std::vector<InputNumber> inputs;
  InputNumber needless = proposer_.last_applied();
  size_t steps = 0;
  for (const Span& span : spans) {
    written_.for_each_input_after(needless, span, [&](InputNumber input, const Span& write) {
      if (write.overlaps(span)) inputs.push_back(input);
      if (++steps > RecentWrites::kMostSearched) needless = kAll;
    });
  }
  if (needless == kAll) return std::nullopt;
  std::ranges::sort(inputs);
  inputs.erase(std::unique(inputs.begin(), inputs.end()), inputs.end());
  return inputs;
}

std::vector<Span> WriteHistory::writes_over(const Span& span, InputNumber since) const {
  std::vector<Span> writes = written_.covering(since, span);
  expected_.for_overlapping(span, [&](const Span& write, SessionId /*session*/) { writes.push_back(write); });
  return writes;
}

bool WriteHistory::is_reserved(const std::string& key) const {
  bool found = false;
  reserved_.for_overlapping(Span::node({key}),
                            [&](const Span& /*span*/, std::monostate /*none*/) { found = true; });
  return found;
}

std::vector<Span> WriteHistory::unfit_to_lease(const Span& span, InputNumber since) const {
  std::vector<Span> unfit = writes_over(span, since);
  const Span* last = nullptr;  // Thousands of claims may have reserved one node.
  reserved_.for_overlapping(span, [&](const Span& reserved, std::monostate /*none*/) {
    if (std::exchange(last, &reserved) != &reserved) unfit.push_back(reserved);
  });
  return unfit;
}

}  // namespace larch::server
