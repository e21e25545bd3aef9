#include "server/transactions/resolver.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

wire::Request& request_of(Submission& submission) { return std::get<wire::Request>(submission.input.what); }

Commit* commit_in(Submission& submission) {
  auto* request = std::get_if<wire::Request>(&submission.input.what);
  return request != nullptr ? std::get_if<Commit>(&request->command) : nullptr;
}

// Whether the state machine tests anything before it writes.
bool is_conditional(const Command& command) {
  if (std::holds_alternative<Atomic>(command)) return conditions_in(command) > 0;
  const auto* commit = std::get_if<Commit>(&command);
  return commit != nullptr && (!commit->reads.empty() || conditions_in(command) + locks_in(command) > 0);
}

}  // namespace

void Resolver::on_arrival(Instant now, Submission& submission) {
  const Commit* commit = commit_in(submission);
  if (commit == nullptr) return;
  ++counters_.transactions;
  if (is_late(*commit)) return refuse(submission, {Refusal::Cause::late});
  if (auto node = overlaps_.doom_of(submission.session, *commit))
    return refuse(submission, {Refusal::Cause::written, *std::move(node)});
  // Its guesses may have yet to come true.
  if (overlaps_.still_ahead_of(submission.session).empty()) check_guesses(now, submission);
  commit = commit_in(submission);
  if (commit->reads.empty()) return;
  try {
    reads_.begin(submission);
  } catch (const Error&) {
    return submission.wish.reset();  // The state machine will say what is wrong with it.
  }
  if (submission.reading->loss) refuse(submission, *submission.reading->loss);
}

void Resolver::check_guesses(Instant now, Submission& submission) {
  const Commit& commit = *commit_in(submission);
  submission.guesses_checked = proposer_.last_added();
  // It may take a right guess for wrong, which no program must see.
  if (const Condition* wrong =
          commit.is_of_run ? values_.first_wrong(now, submission.session, commit.guesses) : nullptr)
    refuse(submission, {Refusal::Cause::written, wrong->key});
}

// The clock is read anew, since this thread may have stood still since its turn began. From here until the
// commit is logged it answers nobody, so whoever asks at or after the deadline finds the commit's writes.
bool Resolver::is_late(const Commit& commit) const {
  const auto [term, time] = commit.deadline.value;
  if (!term || planted(Bug::log_past_deadline)) return false;
  return term != proposer_.logged().term || options_.steady_clock().time_since_epoch() >= time;
}

bool Resolver::take_still_busy(SessionId session, Commit& commit) {
  const LogPoint since = std::exchange(commit.busy_since, {}).value;
  DatedSpans names{std::exchange(commit.still_busy, {}).value};
  if (names.spans.empty()) return true;
  names.as_of.assign(names.spans.size(), since.input);
  return since.term == proposer_.logged().term && names.fit(kMostReadSpans) &&
         std::ranges::all_of(names.spans, &Span::is_sound) && are_apart(names.spans) &&
         !locks_.may_be_freed(session, names);
}

void Resolver::refuse(Submission& submission, Refusal refusal) {
  const bool is_conflict =
      refusal.cause == Refusal::Cause::written || refusal.cause == Refusal::Cause::lock_freed;
  const bool is_late = refusal.cause == Refusal::Cause::late;
  ++(is_conflict ? counters_.conflicts : is_late ? counters_.late_runs : counters_.transactions_too_old);
  request_of(submission).command = Commit{.refusal = std::move(refusal)};
  submission.reading.reset();
  submission.writes.clear();
  // A keeper's copy might pass a replay, so a refusal is told only once it has committed.
  submission.wish.reset();
}

void Resolver::decide(Instant now, Submission& submission) {
  if (commit_in(submission) == nullptr) return;
  if (auto node = overlaps_.doom_of(submission.session, *commit_in(submission)))
    return refuse(submission, {Refusal::Cause::written, *std::move(node)});
  if (submission.guesses_checked != proposer_.last_added()) check_guesses(now, submission);
  if (!planted(Bug::deadline_before_recalls) && is_late(*commit_in(submission)))
    return refuse(submission, {Refusal::Cause::late});
  commit_in(submission)->deadline = {};
  if (!take_still_busy(submission.session, *commit_in(submission)))
    return refuse(submission, {Refusal::Cause::too_old});
  // No conflict, so that its program awaits its calls at once.
  if (!std::exchange(commit_in(submission)->clock, {}).is_trivial())
    return refuse(submission, {Refusal::Cause::too_slow});
  if (!submission.reading) return;
  if (submission.reading->loss) return refuse(submission, *submission.reading->loss);
  Commit& commit = *commit_in(submission);
  if (submission.reading->doubt) {
    commit.reads.finer = {};  // The state machine needs only the proof.
    return submission.wish.reset();
  }
  commit.reads = {};
  commit.proof = {};
}

void Resolver::on_logged(Instant now, InputNumber input, const Submission& submission) {
  const wire::Request& request = *state::request_in(submission.input);
  locks_.on_logged(input, request, submission.frees);
  const auto* commit = std::get_if<Commit>(&request.command);
  // No keeper's copy may be replayed past a deadline, or in place of a verdict that only the log can give.
  LARCH_CHECK(commit == nullptr ||
              (!commit->deadline.value.term && (commit->reads.empty() || !submission.wish)));
  LARCH_CHECK(tentative_.empty() || tentative_.back().input < input);
  if (commit != nullptr) overlaps_.on_logged(submission.session, *commit);
  while (!tentative_.empty() && proposer_.has_applied(tentative_.front().input)) tentative_.pop_front();
  if (is_conditional(request.command)) tentative_.push_back({input, {request.session.id, request.number}});
  reads_.on_logged(input, submission);
  if (!submission.writes.empty()) values_.on_logged(now, input, request);
}

// This only spares runs some rewinds.
void Resolver::on_reply(const wire::Reply& reply) {
  // Either verdict is stored, so no copy of that request has written, or ever will.
  if (reply.result.status != Status::conflict && reply.result.status != Status::condition_failed) return;
  const auto failed =
      std::ranges::find(tentative_, WriteWindow::Writer{reply.session, reply.number}, &Tentative::writer);
  if (failed == tentative_.end()) return;
  locks_.take_back(failed->input);
  values_.take_back(failed->input);
  tentative_.erase(tentative_.begin(), std::next(failed));  // Replies come in the log's order.
}

}  // namespace larch::server
