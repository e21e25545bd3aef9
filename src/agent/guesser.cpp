#include "agent/guesser.h"

#include "cache/lookup.h"
#include "tree/transaction/guesses.h"
#include "tree/transaction/reach.h"

namespace larch::agent {

std::optional<Guess> Guesser::unwrap(wire::Reads& reads) {
  std::optional<Guess> first;
  for (Read& read : reads.reads) {
    const auto* guess = std::get_if<Guess>(&read);
    if (guess == nullptr) continue;
    if (&read == reads.reads.data()) first = *guess;
    read = question_of(*guess);
  }
  return first && reads.allow_cached && cache::is_cacheable(reads.reads.front()) ? first : std::nullopt;
}

std::optional<Result> Guesser::answer(const Guess& guess) {
  is_in_use_ = true;
  if (!guess.expects_nothing) return sketch_.guess(question_of(guess));
  // A node that had a value of its own is a field, whose number follows one just read by chance.
  if (!sketch_.guess(Get{subject_of(guess)}).value_or(Result{}).value) return Result{};
  return sketch_.guess(question_of(guess)).value_or(Result{.number = 1});
}

void Guesser::on_tips(const wire::Tips& tips) {
  if (!std::ranges::all_of(tips.updates, [](const Update& update) { return is_valid(update); })) return;
  for (const Update& update : tips.updates) sketch_.on_update(update);
  watches_.on_written(tips.updates);
}

void Guesser::on_forwarded(const wire::Reads& reads, bool was_guess) {
  if (!is_in_use_) return;
  if (const auto* claim = std::get_if<Claim>(&reads.reads.front())) {
    asked_[{reads.route, reads.session.id}] = {claim->questions, true};
  } else if (was_guess) {
    ReadList one;
    one.add(reads.reads.front());
    asked_[{reads.route, reads.session.id}] = {one.packed()};
  }
}

void Guesser::on_answers(const wire::Answers& answers) {
  if (asked_.empty()) return;
  const auto asked = asked_.extract({answers.route, answers.session});
  if (!asked || answers.results.empty() || !answers.results.front().ok()) return;
  const Result& first = answers.results.front();
  const bool is_claim = asked.mapped().is_claim;
  if (is_claim && !first.value) return;
  // The leader has checked them.
  const std::vector<Read> questions = ReadList::unpack(asked.mapped().questions, kMaxClaimedReads);
  if (!is_claim) return sketch_.on_answer(questions.front(), first);
  const std::vector<Result> results = codec::decode<wire::Claimed>(*first.value).answers;
  for (size_t position = 0; position < std::min(questions.size(), results.size()); ++position) {
    const Read& question = questions[position];
    const Result& truth = results[position];
    if (!truth.ok()) continue;
    if (const auto guess = sketch_.guess(question); guess && *guess != truth)
      watches_.add(seen_by(question, truth).keys);
    sketch_.on_answer(question, truth);
  }
}

void Guesser::on_applied(const Command& command) {
  if (!is_in_use_) return;
  watches_.on_written(updates_of(command));
  if (const auto* commit = std::get_if<Commit>(&command)) {
    for (const Condition& guess : commit->guesses) {
      if (guess.test == Test::absent) sketch_.on_update(Kill{guess.key});
    }
  }
  // A batch job's updates would push out all else, and delay its reply by as long as the servers took.
  constexpr size_t kUpdatesOfBatchJob = 512;
  const std::span<const Update> updates = updates_of(command);
  for (const Update& update : updates) {
    if (updates.size() < kUpdatesOfBatchJob || sketch_.knows_of(span_of(update))) sketch_.on_update(update);
  }
}

void Guesser::on_recall(const cache::Range& range) {
  if (is_in_use_ && sketch_.on_recall(range)) watches_.add(range.span());
}

}  // namespace larch::agent
