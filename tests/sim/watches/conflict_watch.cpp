#include "sim/watches/conflict_watch.h"

#include <algorithm>

#include "sim/describe.h"
#include "state/data/conditions.h"
#include "tree/transaction/guesses.h"

namespace larch::sim {
namespace {

bool overtakes(const std::vector<Span>& writes, LogPoint place, const ReadSpans& spans,
               const DatedSpans& reads) {
  for (size_t position = 0; position < reads.spans.size(); ++position) {
    if (overlaps_any(writes, reads.spans[position]) && spans.place_of(reads.as_of[position]) < place)
      return true;
  }
  return false;
}

bool differ_in(const Span& span, const Model& one, const Model& other) {
  return !std::equal(one.lower_bound(span.begin), one.lower_bound(span.end), other.lower_bound(span.begin),
                     other.lower_bound(span.end));
}

}  // namespace

// The notes that have no number come last in an entry.
void ConflictWatch::on_entry(Term term, const state::Entry& entry) {
  places_.clear();
  first_places_.clear();
  if (entry.starts_term) place_ = {term};
  for (const state::Input& input : entry.inputs) {
    const auto* note = std::get_if<state::Note>(&input.what);
    if (std::get_if<state::Stamp>(note) != nullptr || std::get_if<state::LongTerm>(note) != nullptr) continue;
    if (!entry.starts_term && !entry.is_rafts) ++place_.input;
    if (const auto* change = std::get_if<state::SetRights>(note))
      rights_.push_back(Rights::parse(change->rights));
    const wire::Request* request = request_in(input);
    if (request == nullptr) continue;
    places_[{request->session.id, request->number}] = place_;
    first_places_.try_emplace({request->session.id, request->number}, place_);
    const auto* commit = std::get_if<Commit>(&request->command);
    if (!rights_.empty() && commit != nullptr && commit->refusal &&
        commit->refusal->cause == Refusal::Cause::written && commit->refusal->key.empty())
      read_under_other_rights_.emplace(request->session.id, request->number);
  }
}

LogPoint ConflictWatch::first_place_of(SessionId session, RequestNumber number) const {
  const auto found = first_places_.find({session, number});
  return found != first_places_.end() ? found->second : LogPoint{};
}

void ConflictWatch::on_write(SessionId session, RequestNumber number, const Diary::Write& write,
                             const Model& before, const Model& after) {
  if (!write.effect->ok()) return;
  const Command command = std::holds_alternative<Commit>(write.command)
                              ? Atomic{.updates = write.attempt.updates}
                              : write.command;
  std::vector<Span> removed;
  for (const Update& update : updates_of(command)) {
    if (removes(update)) removed.push_back(span_of(update));
  }
  rivals_.push_back({places_.at({session, number}), timeline_.now(), &write, spans_written(command),
                     united(removed), &before, &after});
}

ConflictWatch::ReadName ConflictWatch::name_of(const Diary& diary, const Observation& seen) {
  return {diary.number, codec::encode(seen.read), seen.answer.provenance.as_of};
}

void ConflictWatch::on_read(const Diary& diary, Moment began, const Observation& seen) {
  Moment& first = reads_.try_emplace(name_of(diary, seen), began).first->second;
  first = std::min(first, began);
}

// It speaks only for its own term, since it may have been deposed.
void ConflictWatch::on_unwritten(const Diary& diary, Time asked, const Claim& question) {
  timeline_.tally("spans that the leader called unwritten");
  for (auto rival = rivals_.rbegin(); rival != rivals_.rend() && question.since < rival->place; ++rival) {
    const auto is_written = [&](const Span& span) { return differ_in(span, *rival->before, *rival->after); };
    if (rival->place.term == question.since.term && rival->committed < asked &&
        std::ranges::any_of(question.unwritten, is_written))
      timeline_.fail("session #{} was told that nobody had written, after {}", diary.number,
                     describe(rival->write->command));
  }
}

// An answer that came with a claim has no known start.
Moment ConflictWatch::start_of(const Diary& diary, const Attempt& attempt) const {
  Moment start = attempt.observed.empty() ? 0 : SIZE_MAX;
  for (const Observation& seen : attempt.observed) {
    const auto found = reads_.find(name_of(diary, seen));
    start = std::min(start, found == reads_.end() ? 0 : found->second);
  }
  return start;
}

bool ConflictWatch::has_rival(const ReadSpans& spans, Moment began) const {
  const ReadSpans::Unpacked reads = spans.unpack();
  for (auto rival = rivals_.rbegin(); rival != rivals_.rend(); ++rival) {
    if (const auto ended = answered_.find(rival->write); ended != answered_.end() && ended->second < began)
      break;
    if (overtakes(rival->written, rival->place, spans, reads.keys) ||
        overtakes(rival->removed, rival->place, spans, reads.occupied))
      return true;
  }
  return false;
}

// A right guess at what an agent may not read must fail as a wrong one does.
bool ConflictWatch::is_past_edge(const Condition& guess) const {
  return std::ranges::any_of(rights_, [&](const RightsPtr& rights) {
    const Key* edge = rights ? rights->fence_of(question_of(guess)) : nullptr;
    return edge != nullptr && !guess.value.starts_with(edge->bytes);
  });
}

void ConflictWatch::on_conflict(const Diary& diary, const Diary::Write& write, const wire::Reply& reply,
                                const Model& tree) {
  const auto& commit = std::get<Commit>(write.command);
  // A run is rewound unseen, and GrantWatch sees to locks.
  if (commit.is_of_run || (reply.result.number == kLockIsTaken && locks_in(write.command) > 0)) return;
  if (write.attempt.is_question && commit.proof.empty()) return;
  if (has_rival(commit.reads, start_of(diary, write.attempt)))
    return timeline_.tally("conflicts with a rival that applied");
  MapReader reader(tree);
  if (!std::ranges::all_of(commit.guesses,
                           [&](const Condition& guess) { return state::holds(guess, reader); }))
    return timeline_.tally("conflicts of tries on a value that never came true");
  if (read_under_other_rights_.contains({reply.session, reply.number}) ||
      std::ranges::any_of(commit.guesses, [this](const Condition& guess) { return is_past_edge(guess); }))
    return timeline_.tally("conflicts for want of rights");
  if (!commit.reads.empty() && commit.proof.empty() && write.attempt.observed.size() > kMaxProofReads)
    return timeline_.tally("conflicts of transactions too large to test by value");
  timeline_.fail("no rival: {} of session #{} got {}", describe(write.command), diary.number,
                 describe(reply.result));
}

}  // namespace larch::sim
