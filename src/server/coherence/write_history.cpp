#include "server/coherence/write_history.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "tree/transaction/reach.h"

namespace larch::server {

bool WriteHistory::is_expected(const Span& span, SessionId session) const {
  bool found = false;
  expected_.for_overlapping(span, [&](const Span& write, SessionId writer) {
    found = found || (write == span && writer == session);
  });
  return found;
}

void WriteHistory::on_logged(const wire::Request& request, const std::vector<Span>& spans,
                             const std::vector<WriteSet::Mark>& marks) {
  LARCH_CHECK(!spans.empty() && last_write_ < proposer_.last_added() && proposer_.first_entry_applied());
  last_write_ = proposer_.last_added();
  const auto* commit = std::get_if<Commit>(&request.command);
  const bool is_rough =
      commit != nullptr ? !commit->cover.empty() : std::holds_alternative<Merge>(request.command);
  written_.on_logged(proposer_.logged(), {request.session.id, request.number}, spans, marks, is_rough);
}

bool WriteHistory::has_unapplied_write(const Span& span) const {
  InputNumber needless = proposer_.last_applied();
  size_t steps_left = LatestWrites::kMostSearched;
  return !written_.search(span, proposer_.logged().term, needless, steps_left, [&](const auto& /*write*/) {
    needless = WriteWindow::kEnd;
  }) || needless == WriteWindow::kEnd;
}

bool WriteHistory::could_change(const std::vector<Read>& reads) const {
  return last_write_ > proposer_.last_applied() && std::ranges::any_of(reads, [this](const Read& read) {
           const Span span = span_within_reach(read);
           return !span.empty() && has_unapplied_write(span);
         });
}

std::optional<std::vector<InputNumber>> WriteHistory::unapplied_writers_of(
    const std::vector<Span>& spans) const {
  std::vector<InputNumber> inputs;
  size_t steps_left = LatestWrites::kMostSearched;
  for (const Span& span : spans) {
    if (!written_.search(span, proposer_.logged().term, proposer_.last_applied(), steps_left,
                         [&](const auto& write) { inputs.push_back(write.input); }))
      return std::nullopt;
  }
  std::ranges::sort(inputs);
  inputs.erase(std::unique(inputs.begin(), inputs.end()), inputs.end());
  return inputs;
}

std::vector<Span> WriteHistory::writes_over(const Span& span, InputNumber since) const {
  std::vector<Span> writes = written_.writes_over(span, proposer_.point_of(since));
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
