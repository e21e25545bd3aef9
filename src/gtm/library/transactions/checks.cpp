#include "gtm/library/transactions/checks.h"

#include "client/reads/dated_reads.h"

namespace larch::gtm {

Result Checks::verdict_on(std::vector<Command> check) {
  return check.empty() ? Result() : process_.execute_all(std::move(check));
}

Result Checks::test_quickly(const std::vector<Span>& spans, LogPoint since, Term present) {
  const std::optional<Result> answer = ask_leader(spans, since, present);
  return answer ? *answer : ask_through_log(spans, since);
}

Result Checks::test_unwritten(const std::vector<Span>& spans, LogPoint since, Term present) {
  const std::optional<Result> answer = ask_leader(spans, since, present);
  return answer && answer->ok() ? Result() : ask_through_log(spans, since);
}

std::optional<Result> Checks::ask_leader(const std::vector<Span>& spans, LogPoint since, Term present) {
  if (!since || since.term != present || spans.empty() || spans.size() > kMaxClaimedSpans)
    return std::nullopt;
  const Result answer = or_throw(process_.read(Claim{.since = since, .unwritten = spans}));
  return answer.flag ? Result() : Result{.status = Status::conflict, .key = answer.key};
}

// It has no proof, since values can't show when they were written. And a node that it found may be new.
Result Checks::ask_through_log(const std::vector<Span>& spans, LogPoint since) {
  client::DatedReads dated;
  for (const Span& span : spans) dated.add(Span(span), since.input, 0);
  Commit check{.keeps_turn = {true}};
  check.reads = ReadSpans::pack(since.term, {dated.within(kMostReadSpans), {}});
  return verdict_on(in_parts(std::move(check)));
}

}  // namespace larch::gtm
