#include "server/coherence/write_history.h"

#include <algorithm>

#include "base/check.h"
#include "tree/spans.h"

namespace larch::server {

Home WriteHistory::on_logged(Span span) {
  last_write_ = proposer_.last_added();
  if (const auto cordon = cordon_.lock(); cordon && cordon->overlaps(span)) cordon->last_write = last_write_;
  return written_.add(last_write_, std::move(span));
}

std::shared_ptr<const Cordon> WriteHistory::cordon_off(std::vector<Span> spans) {
  LARCH_CHECK(cordon_.expired());
  std::erase_if(spans, [](const Span& span) { return span.empty(); });
  auto cordon = std::make_shared<Cordon>(Cordon{united(std::move(spans)), last_write_});
  cordon_ = cordon;
  return cordon;
}

bool WriteHistory::is_expected(const Span& span, SessionId session) const {
  bool found = false;
  expected_.for_overlapping(span, [&](const Span& write, SessionId writer) {
    found = found || (write == span && writer == session);
  });
  return found;
}

bool WriteHistory::expects_write_in(const Span& span) const {
  bool found = false;
  expected_.for_overlapping(
      span, [&](const Span& write, SessionId /*session*/) { found = found || write.overlaps(span); });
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

std::vector<Span> WriteHistory::writes_over(const Span& span, InputNumber since) const {
  std::vector<Span> writes = written_.covering(since, span);
  expected_.for_overlapping(span, [&](const Span& write, SessionId /*session*/) {
    if (write.overlaps(span)) writes.push_back(write);
  });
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
  reserved_.for_overlapping(
      span, [&](const Span& reserved, std::monostate /*none*/) { unfit.push_back(reserved); });
  return unfit;
}

}  // namespace larch::server
