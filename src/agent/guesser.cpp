#include "agent/guesser.h"

#include "cache/lookup.h"
#include "tree/transaction/guesses.h"
#include "tree/transaction/reach.h"

namespace larch::agent {
namespace {

constexpr Duration kRestFromGuessing = 60s;
constexpr size_t kMostUnguessed = 1024;

std::string_view global_of(std::string_view key) { return ancestor_or_self(key, 0); }

}  // namespace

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

bool Guesser::guesses_in(Instant now, std::string_view key) const {
  const auto rest = unguessed_.find(global_of(key));
  return is_in_use_ && (rest == unguessed_.end() || now >= rest->second);
}

std::optional<Result> Guesser::answer(Instant now, const Guess& guess) {
  is_in_use_ = true;
  if (!guess.expects_nothing)
    return guesses_in(now, subject_of(guess).bytes) ? sketch_.guess(question_of(guess)) : std::nullopt;
  // A node that had a value of its own is a field, whose number follows one just read by chance.
  if (!sketch_.guess(Get{subject_of(guess)}).value_or(Result{}).value) return Result{};
  return sketch_.guess(question_of(guess)).value_or(Result{.number = 1});
}

void Guesser::on_forwarded(const wire::Reads& reads, bool was_guess) {
  if (!is_in_use_) return;
  if (const auto* claim = std::get_if<Claim>(&reads.reads.front())) {
    Asked& asked = asked_[{reads.route, reads.session.id}] = {claim->questions, true};
    for (const Span& write : claim->writes) asked.written.emplace(global_of(write.begin));
    for (const Forecast& forecast : claim->forecasts) asked.written.emplace(global_of(forecast.key.bytes));
  } else if (was_guess) {
    ReadList one;
    one.add(reads.reads.front());
    asked_[{reads.route, reads.session.id}] = {one.packed()};
  }
}

void Guesser::on_answers(Instant now, const wire::Answers& answers) {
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
      on_mistake(now, asked.mapped(), seen_by(question, truth).keys);
    sketch_.on_answer(question, truth);
  }
}

// A run that writes there would need its turn anyway. But one that only reads, as in a dictionary, would have
// waited less for a read, and held up no writer.
void Guesser::on_mistake(Instant now, const Asked& claim, const Span& span) {
  const std::string_view global = global_of(span.begin);
  if (claim.written.contains(global)) return;
  if (unguessed_.size() == kMostUnguessed) unguessed_.clear();
  unguessed_.insert_or_assign(std::string(global), now + kRestFromGuessing);
}

void Guesser::on_applied(const Command& command) {
  if (!is_in_use_) return;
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
  if (is_in_use_) sketch_.on_recall(range);
}

}  // namespace larch::agent
