#include "server/transactions/read_checks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// A few thousand reads, which hold up the applying thread for some milliseconds.
constexpr size_t kMostUnappliedProofBytes = 32 << 10;

const wire::Request& request_of(const Submission& submission) { return *state::request_in(submission.input); }
const Commit& commit_of(const Submission& submission) {
  return std::get<Commit>(request_of(submission).command);
}

}  // namespace

Reading ReadChecks::reading_of(ReadSpans& spans) const {
  const std::shared_ptr<FlatReads> flat = std::exchange(spans.flat, nullptr);
  Reading reading{flat.use_count() == 1 ? std::move(*flat) : FlatReads::of(spans)};
  const LogPoint logged = proposer_.logged();
  const auto date_of_place = [&](InputNumber as_of) {
    LogPoint place = spans.place_of(as_of);
    if (planted(Bug::trust_other_term)) place.term = logged.term;
    if (!writes_.has_all_after(place)) reading.doubt = Refusal{Refusal::Cause::other_leader};
    return writes_.date_of(place);
  };
  for (FlatSpans* kind : {&reading.reads.keys, &reading.reads.occupied}) {
    // Nearly always so, and then no read need be touched.
    if (spans.term == logged.term && kind->latest() <= logged.input && writes_.has_all_after({logged.term})) {
      kind->count_dates_from(date_of({}));
    } else {
      kind->change_dates(date_of_place);
    }
  }
  return reading;
}

void ReadChecks::begin(Submission& submission) {
  auto& commit = std::get<Commit>(std::get<wire::Request>(submission.input.what).command);
  submission.reading = std::make_unique<Reading>(reading_of(commit.reads));
  look(submission);
}

void ReadChecks::look(const Submission& submission) {
  const Commit& commit = commit_of(submission);
  Reading& reading = *submission.reading;
  const InputNumber applied = proposer_.last_applied();
  if (reading.loss || (reading.applied == applied && reading.logged == last_write_)) return;
  LARCH_CHECK(reading.applied.value_or(applied) <= applied && reading.logged <= last_write_);
  reading.applied = applied;
  reading.logged = last_write_;
  reading.awaited = {};

  const auto [settled, pending, _] =
      writes_.check(reading.reads, {submission.session, request_of(submission).number}, reading.checked);
  if (settled) (settled->is_sure ? reading.loss : reading.doubt) = settled->refusal;
  if (!pending) reading.checked = date_of(std::max(applied, last_write_));
  if (pending && !reading.loss) {
    const InputNumber input{pending->input - date_of({})};
    LARCH_CHECK(applied < input && input <= last_write_);
    if (commit.is_of_run) {  // It is rewound unseen, which is quicker.
      reading.loss = pending->refusal;
    } else if (!pending->is_sure && reading.has_waited) {  // The flood may never end.
      reading.doubt = pending->refusal;
    } else {
      reading.awaited = pending->is_sure && !reading.has_waited ? input : last_write_;
    }
  }
  if (!reading.loss && commit.proof.empty()) reading.loss = reading.doubt;
}

bool ReadChecks::holds_back(const Submission& submission) {
  const SessionId session = submission.session;
  Reading* const reading = submission.reading.get();
  // Those with guards pass each other's, so that no two wait for each other.
  const bool had_guard = guards_.erase(session) > 0;
  if (reading != nullptr && (reading->awaited || !planted(Bug::judge_before_recalls))) look(submission);
  if (reading != nullptr && reading->loss) return false;
  if (const auto awaited = had_guard ? std::nullopt : guard_against(submission))
    return wait(session, *awaited);
  if (reading == nullptr) return false;
  LARCH_CHECK(!reading->awaited || !proposer_.has_applied(reading->awaited));
  if (reading->awaited) {
    if (std::exchange(reading->has_waited, true)) guards_[session] = {&reading->reads, reading->awaited};
    return wait(session, reading->awaited);
  }
  return reading->doubt && !has_room_for_proof() && wait(session, proofs_.front().first);
}

std::optional<InputNumber> ReadChecks::guard_against(const Submission& submission) const {
  for (const auto& [session, guard] : guards_) {
    for (size_t at = 0; at < submission.writes.size(); ++at) {
      const auto& [begin, end] = submission.writes[at];
      if (!guard.reads->keys.overlapping(begin, end).empty() ||
          (submission.marks.at(at).may_remove && !guard.reads->occupied.overlapping(begin, end).empty()))
        return guard.awaited;
    }
  }
  return std::nullopt;
}

bool ReadChecks::has_room_for_proof() {
  for (; !proofs_.empty() && proposer_.has_applied(proofs_.front().first); proofs_.pop_front())
    proof_bytes_ -= proofs_.front().second;
  LARCH_CHECK(!proofs_.empty() || proof_bytes_ == 0);
  return proof_bytes_ < kMostUnappliedProofBytes;
}

bool ReadChecks::wait(SessionId session, InputNumber awaited) {
  waits_.emplace(awaited, session);
  return true;
}

bool ReadChecks::will_wake(SessionId session) const {
  return std::ranges::any_of(waits_, [&](const auto& wait) { return wait.second == session; });
}

std::vector<SessionId> ReadChecks::take_woken() {
  std::vector<SessionId> woken;
  for (; !waits_.empty() && proposer_.has_applied(waits_.begin()->first); waits_.erase(waits_.begin()))
    woken.push_back(waits_.begin()->second);
  return woken;
}

void ReadChecks::on_logged(InputNumber input, const Submission& submission) {
  LARCH_CHECK(input > last_write_ && !guards_.contains(submission.session));
  if (const Reading* reading = submission.reading.get()) {
    // It has been judged against every write before it in the log.
    LARCH_CHECK(reading->logged == last_write_ || planted(Bug::judge_before_recalls));
    LARCH_CHECK(!reading->loss && !reading->awaited);
    LARCH_CHECK(!reading->doubt || !commit_of(submission).proof.empty());
  }
  if (submission.reading && submission.reading->doubt)
    proof_bytes_ += proofs_.emplace_back(input, commit_of(submission).proof.list().size()).second;
  if (!submission.writes.empty()) last_write_ = input;
}

std::optional<Refusal> ReadChecks::doubt_of(const std::vector<Span>& spans, LogPoint since) try {
  if (since.term != proposer_.logged().term) return Refusal{Refusal::Cause::other_leader};
  DatedSpans dated{coarsened(united(spans), kMostReadSpans)};
  dated.as_of.assign(dated.spans.size(), since.input);
  ReadSpans packed = ReadSpans::pack(since.term, {dated, {}});
  const Reading reading = reading_of(packed);
  const auto [settled, pending, _] = writes_.check(reading.reads, {}, {});
  return settled ? settled->refusal : pending ? pending->refusal : reading.doubt;
} catch (const Error&) {
  return Refusal{Refusal::Cause::too_old};
}

}  // namespace larch::server
