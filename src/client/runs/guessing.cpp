#include "client/runs/guessing.h"

#include <algorithm>

#include "cache/lookup.h"
#include "tree/transaction/guesses.h"

namespace larch::client {
namespace {

// So that one claim can bring the truth about them all.
constexpr size_t kMostGuesses = kMaxClaimedReads * 3 / 4;
constexpr size_t kMostGuessedBytes = 12 << 10;
// A wrong guess costs two trips more than a right one, and a needless claim only one.
// Each right one lessens a doubt by one. A lone mistake is forgiven, since the agent then fetches the range.
constexpr int kDoubtPerMistake = 2;
constexpr int kMostDoubt = 5;
constexpr int kPlainReadsAfterFruitlessRun = 4;
constexpr int kMostDoublings = 5;
constexpr size_t kMostGuessesWithProbes = 2048;
constexpr int64_t kBeyondRecords = 999'999'999'999'999'999;
constexpr size_t kMostKeptUpdates = 256;
constexpr size_t kMostCulprits = 256;
constexpr size_t kMostReadLater = 8;
constexpr size_t kGuessesThatPayForRun = 3;

std::string name_of(const Read& question) { return codec::encode(question); }

// The key whose subtree holds all that the answer rests on.
std::string_view scope_of(const Read& read) {
  if (const auto* get = std::get_if<Get>(&read)) return get->key.bytes;
  if (const auto* data = std::get_if<Data>(&read)) return data->key.bytes;
  if (const auto* order = std::get_if<Order>(&read)) return order->key.parent_bytes();
  if (const auto* page = std::get_if<Page>(&read)) return page->root.bytes;
  return {};
}

Order last_record_beside(const Key& record) { return {record.parent().child(kBeyondRecords), true}; }

}  // namespace

Result Guessing::answer(const Read& read, int lost_tries) {
  std::optional<Result> result = source_.try_read(read);
  if (!result || (lost_tries == 0 && is_too_new(read, *result))) {
    const Instant began = source_.now();
    if (lost_tries == 0) result = answer_from_last_run(read);
    if (!result) result = answer_miss(read, lost_tries);
    waited_ += source_.now() - began;
  }
  if (lost_tries == 0 && !changing_.empty()) doubt_if_changing(read, *result);
  return *std::move(result);
}

bool Guessing::has_room_for_guess() const {
  return transaction_.reads().guesses().size() < kMostGuesses + probes_ && guessed_bytes_ < kMostGuessedBytes;
}

// News may bring the record that follows a header which this try has read already. The try is lost then, and
// if it went on to the next number, it would forecast a step that no turn makes.
bool Guessing::is_too_new(const Read& read, const Result& answer) const {
  const auto* data = std::get_if<Data>(&read);
  if (data == nullptr || answer.number == 0 || !answer.provenance.floor) return false;
  const std::optional<NewRecords::Candidate> candidate = new_records_.candidate_in(data->key.bytes);
  const auto restamp = [this](const Provenance& provenance) { return source_.restamp(provenance); };
  return candidate && candidate->is_likely && candidate->root == data->key &&
         !transaction_.reads().copies_hold(restamp);
}

// A copy that follows the log is always a little behind, so for a busy node it is no better than a guess.
void Guessing::doubt_if_changing(const Read& read, Result& answer) {
  const auto* get = std::get_if<Get>(&read);
  if (get == nullptr || !answer.provenance.floor || !answer.ok()) return;
  const int doubt = changing_.count(name_of(read));
  if (doubt == 0 || !has_room_for_guess()) return;
  answer.provenance = {.is_guess = true};
  guessed_bytes_ += Proof::bytes_of(answer);
  if (doubt > kDoubtPerMistake && doubted_.empty()) doubted_ = get->key;
}

// So that a job which adds one record after another needn't wait for the news of its own header.
std::optional<Result> Guessing::answer_from_last_run(const Read& read) {
  if (last_writes_.count() == 0 || !will_commit() || !has_room_for_guess() || !source_.lacks_last_run(read) ||
      !guess_at(read))
    return std::nullopt;
  Result answer = Transaction().read_as_of(
      last_writes_, read, [this](const Read& stored) { return source_.read_before_last_run(stored); });
  if (!answer.ok()) return answer;
  answer.provenance = {.is_guess = true};
  guessed_bytes_ += Proof::bytes_of(answer);
  if (changing_.count(name_of(read)) > kDoubtPerMistake && doubted_.empty())
    doubted_ = subject_of(guess_at(read).value());
  return answer;
}

Result Guessing::answer_miss(const Read& read, int lost_tries) {
  const size_t guesses = transaction_.reads().guesses().size();
  if (lost_tries > 0 && lost_tries + 1 < Run::kMostTries && guesses < kMostGuessesWithProbes) {
    if (std::optional<Result> taken = answer_if_probe(read)) return *std::move(taken);
  }
  if (lost_tries + 1 >= Run::kMostTries || !has_room_for_guess() || !cache::is_cacheable(read))
    return source_.read(read);
  const std::optional<NewRecords::Candidate> candidate = new_records_.candidate_in(scope_of(read));
  if (candidate && candidate->is_likely) {
    if (std::optional<Result> known = answer_if_new(read, *candidate, lost_tries)) return *std::move(known);
  }
  Result answer = ask_agent(read, lost_tries);
  // Any record may lack some node, but few lack their first.
  const auto shows_empty = [&](const Key& root) {
    const std::string_view scope = scope_of(read);
    return answer == Result{} && (scope == root.bytes || scope == root.child(0).bytes);
  };
  if (candidate && !candidate->is_likely && shows_empty(candidate->root)) new_records_.on_empty(*candidate);
  return answer;
}

// Every record up to the file's last is taken to be like the one that the last try had hoped for.
std::optional<Result> Guessing::answer_if_probe(const Read& read) {
  const auto* data = std::get_if<Data>(&read);
  const Key& first = new_records_.first_to_probe();
  if (data == nullptr || first.empty() || data->key.parent_bytes() != first.parent_bytes())
    return std::nullopt;
  const Result* like = transaction_.reads().brought(Data{first});
  if (like == nullptr || like->number == 0 || last_record_.empty() || data->key < first) return std::nullopt;
  if (data->key > last_record_) {
    new_records_.on_taken(last_record_);
    return std::nullopt;
  }
  ++probes_;
  return Result{.number = like->number, .provenance = {.is_guess = true}};
}

Result Guessing::ask_agent(const Read& read, int lost_tries) {
  std::optional<Guess> guess = guess_at(read);
  const int doubt = changing_.count(name_of(read));
  const bool is_changing = doubt > 0;
  if (!guess) return source_.read(read);
  // A turn is too dear to stake on such a guess.
  if (is_changing && lost_tries > 0) {
    if (read_later_.size() == kMostCulprits) read_later_.clear();
    if (std::set<Key>& keys = read_later_[culprit_];
        std::holds_alternative<Get>(read) && keys.size() < kMostReadLater)
      keys.insert(subject_of(*guess));
    return source_.read(read);
  }
  guess->wants_lease = !is_changing && !changing_.has(name_of(Get{subject_of(*guess)}));
  guess->can_be_put_off = can_be_put_off_;
  Result answer = source_.read(*guess);
  if (!answer.provenance.is_guess) return answer;
  if (answer.flag) return Result::failure(Status::retry, "the agent is fetching it");
  if (doubt > kDoubtPerMistake && doubted_.empty()) doubted_ = subject_of(*guess);
  guessed_bytes_ += Proof::bytes_of(answer);
  most_guesses_ = std::max(most_guesses_, transaction_.reads().guesses().size() + 1);
  return answer;
}

std::optional<Result> Guessing::answer_if_new(const Read& read, const NewRecords::Candidate& candidate,
                                              int lost_tries) {
  const Data whole{candidate.root};
  const auto* data = std::get_if<Data>(&read);
  const bool asks_the_same = data != nullptr && data->key == whole.key;
  const Result* brought = transaction_.reads().brought(whole);
  Result found = brought != nullptr ? *brought : source_.read(Guess{.read = whole, .expects_nothing = true});
  if (!found.ok()) return found;
  if (lost_tries == 0 && is_too_new(whole, found)) found = {.provenance = {.is_guess = true}};
  if (found.number != 0) {
    // A stale header would have given another number this time.
    if (std::ranges::count(last_assumed_empty_, whole.key) > 0) new_records_.on_mistake(whole.key);
    new_records_.on_taken(whole.key);
    return asks_the_same ? std::optional(std::move(found)) : std::nullopt;
  }
  new_records_.on_empty(candidate);
  if (!asks_the_same) transaction_.reads().add(whole, found);
  assumed_empty_.push_back(whole.key);
  return found;
}

void Guessing::hide_empty_subtrees() {
  for (; hidden_ < assumed_empty_.size(); ++hidden_) transaction_.on_found_empty(assumed_empty_[hidden_]);
}

std::optional<Result> Guessing::answer_outside_run(const Read& read) {
  std::optional<Guess> guess = cache::is_cacheable(read) ? guess_at(read) : std::nullopt;
  if (!guess) return source_.read(read);
  Result answer = source_.read(*guess);
  if (answer.provenance.is_guess && fruitless_.lessen(name_of(read))) answer = source_.read(read);
  if (answer.provenance.is_guess) {
    first_question_ = name_of(read);
    return std::nullopt;
  }
  if (answer.ok()) new_records_.on_answer(read, answer);
  return answer;
}

void Guessing::begin_try() {
  assumed_empty_.clear();
  hidden_ = probes_ = guessed_bytes_ = 0;
  doubted_ = {};
}

void Guessing::on_lost(const Key& culprit, bool has_changed) {
  lost_guesses_ = transaction_.reads().guesses();
  last_assumed_empty_ = assumed_empty_;
  culprit_ = culprit;
  blamed_.clear();
  if (has_changed) {
    on_mistake(Get{culprit});
    blamed_ = name_of(Get{culprit});
  }
  if (const auto later = read_later_.find(culprit); later != read_later_.end()) {
    for (const Key& key : later->second) transaction_.reads().also_ask(Get{key});
  }
  if (const Key& first = new_records_.first_to_probe(); !first.empty()) {
    transaction_.reads().also_ask(Data{first});
    transaction_.reads().also_ask(last_record_beside(first));
  }
}

std::optional<Span> Guessing::tail_to_claim() const {
  const Key& first = new_records_.first_to_probe();
  if (first.empty() || !new_records_.its_header().empty()) return std::nullopt;
  return Span{first.bytes, last_record_beside(first).key.bytes};
}

void Guessing::on_mistake(const Read& question) {
  if (const std::string name = name_of(question); name != blamed_)
    changing_.raise(name, std::min(changing_.count(name) + kDoubtPerMistake, kMostDoubt));
}

void Guessing::on_claimed() {
  for (const Condition& guess : std::exchange(lost_guesses_, {})) {
    const Read question = question_of(guess);
    const Result* truth = transaction_.reads().brought(question);
    const auto holds_it = [&](const Key& root) { return root.contains(guess.key); };
    if (truth == nullptr || std::ranges::any_of(last_assumed_empty_, holds_it)) continue;
    if (is_met(guess, *truth)) {
      changing_.lessen(name_of(question));
    } else {
      on_mistake(question);
    }
  }
  new_records_.forget_values();
  last_record_ = {};
  const Key& first = new_records_.first_to_probe();
  const Result* last = first.empty() ? nullptr : transaction_.reads().brought(last_record_beside(first));
  if (last == nullptr || last->key.empty()) return;
  const Result* header = transaction_.reads().brought(Get{new_records_.its_header()});
  last_record_ = NewRecords::last_named_by(header != nullptr ? header->value.value_or("") : "", last->key);
}

void Guessing::on_applied(bool only_read, int lost_tries) {
  for (const Condition& guess : transaction_.reads().guesses()) {
    if (lost_tries == 0) changing_.lessen(name_of(question_of(guess)));
  }
  if (!only_read)
    last_writes_ =
        transaction_.writes().count() <= kMostKeptUpdates ? transaction_.snapshot() : Transaction::Snapshot();
  const bool was_fruitless = only_read && most_guesses_ < kGuessesThatPayForRun && !first_question_.empty();
  if (was_fruitless) fruitless_.raise(first_question_, kPlainReadsAfterFruitlessRun << fruitless_runs_);
  fruitless_runs_ = was_fruitless ? std::min(fruitless_runs_ + 1, kMostDoublings) : 0;
  first_question_.clear();
  last_assumed_empty_.clear();
  most_guesses_ = 0;
  new_records_.forget_numbers();
}

}  // namespace larch::client
