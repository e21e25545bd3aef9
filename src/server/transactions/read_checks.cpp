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

std::vector<Span> spans_removed(const Command& command) {
  std::vector<Span> spans;
  if (const auto* commit = std::get_if<Commit>(&command)) spans = commit->cover;
  for (const Update& update : updates_of(command)) {
    if (removes(update)) spans.push_back(span_of(update));
  }
  return united(std::move(spans));
}

}  // namespace

Reading ReadChecks::reading_of(ReadSpans& spans) const {
  const std::shared_ptr<FlatReads> flat = std::exchange(spans.flat, nullptr);
  Reading reading{flat.use_count() == 1 ? std::move(*flat) : FlatReads::of(spans)};
  const Term term = proposer_.logged().term;
  std::optional<InputNumber> last;  // Most have the date of the one before.
  InputNumber date;
  for (FlatSpans* kind : {&reading.reads.keys, &reading.reads.occupied}) {
    for (FlatSpans::Read& read : kind->reads) {
      if (std::exchange(last, read.as_of) != read.as_of) {
        LogPoint place = spans.place_of(read.as_of);
        if (planted(Bug::trust_other_term)) place.term = term;
        if (!applied_.has_all_after(place)) reading.doubt = Refusal{Refusal::Cause::other_leader};
        date = applied_.date_of(place);
        reading.is_of_this_term = reading.is_of_this_term && place.term == term;
      }
      read.as_of = date;
    }
  }
  return reading;
}

void ReadChecks::begin(Submission& submission) {
  auto& commit = std::get<Commit>(std::get<wire::Request>(submission.input.what).command);
  submission.reading = std::make_unique<Reading>(reading_of(commit.reads));
  look(submission);
}

// The logged writes include all that have applied in this term. They may even reach further back, since a
// merge takes just one place among them.
bool ReadChecks::is_untouched(const Reading& reading, WriteWindow::Writer reader, InputNumber checked) {
  return reading.is_of_this_term && !logged_.check(reading.reads, reader, checked);
}

void ReadChecks::look(const Submission& submission) {
  const Commit& commit = commit_of(submission);
  const WriteWindow::Writer reader{submission.session, request_of(submission).number};
  Reading& reading = *submission.reading;
  const InputNumber applied = date_of(proposer_.last_applied());
  if (reading.loss || (reading.applied == applied && reading.logged == last_write_)) return;

  LARCH_CHECK(reading.applied <= applied && reading.logged <= last_write_);
  const InputNumber checked = std::exchange(reading.applied, applied);
  const InputNumber logged = date_of(std::exchange(reading.logged, last_write_));
  reading.awaited = {};
  reading.is_touched = reading.is_touched || reading.doubt || !is_untouched(reading, reader, logged);
  if (!reading.is_touched) return;

  auto found = applied_.window().check(reading.reads, reader, checked);
  if (found && found->is_sure) reading.loss = found->refusal;
  if (found && !found->is_sure && !is_untouched(reading, reader, {})) reading.doubt = found->refusal;
  if (!reading.loss && !proposer_.has_applied(last_write_)) {
    found = logged_.check(reading.reads, reader, applied);
    if (found && commit.is_of_run) {  // It is rewound unseen, which is quicker.
      reading.loss = found->refusal;
    } else if (found && !found->is_sure && reading.has_waited) {  // The flood may never end.
      reading.doubt = found->refusal;
    } else if (found) {
      reading.awaited = found->is_sure && !reading.has_waited
                            ? proposer_.last_applied() + (found->input - applied)
                            : last_write_;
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
  if (guards_.empty() || submission.writes.empty()) return std::nullopt;
  const std::vector<Span> removed = spans_removed(request_of(submission).command);
  const auto meet = [](const std::vector<Span>& writes, const FlatSpans& reads) {
    return std::ranges::any_of(
        writes, [&](const Span& span) { return !reads.overlapping(span.begin, span.end).empty(); });
  };
  for (const auto& [session, guard] : guards_) {
    if (meet(submission.writes, guard.reads->keys) || meet(removed, guard.reads->occupied))
      return guard.awaited;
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
  if (submission.writes.empty()) return;
  last_write_ = input;
  const wire::Request& request = request_of(submission);
  const std::vector<Span> removed = spans_removed(request.command);
  const InputNumber date = date_of(input);
  for (const Span& span : submission.writes)
    logged_.add(date, {submission.session, request.number}, span, overlaps_any(removed, span));
}

std::optional<Refusal> ReadChecks::doubt_of(const std::vector<Span>& spans, LogPoint since) try {
  if (since.term != proposer_.logged().term) return Refusal{Refusal::Cause::other_leader};
  DatedSpans dated{coarsened(united(spans), kMostReadSpans)};
  dated.as_of.assign(dated.spans.size(), since.input);
  ReadSpans packed = ReadSpans::pack(since.term, {dated, {}});
  const Reading reading = reading_of(packed);
  auto found = applied_.window().check(reading.reads, {}, {});
  if (!found) found = logged_.check(reading.reads, {}, date_of(proposer_.last_applied()));
  return found ? found->refusal : reading.doubt;
} catch (const Error&) {
  return Refusal{Refusal::Cause::too_old};
}

}  // namespace larch::server
