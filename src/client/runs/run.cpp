#include "client/runs/run.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "cache/lookup.h"
#include "client/runs/busy_locks.h"
#include "client/runs/forecasts.h"
#include "client/runs/guessing.h"
#include "wire/grain.h"

namespace larch {
namespace {

using Step = Run::Next::Step;

constexpr Duration kLongestRun = 50ms;
constexpr Duration kLongestRunWithWaits = 250ms;
// So many end no run, however long they take. Or a slow cluster would get several commits for each action,
// and so become slower still.
constexpr int kFreeWaits = 64;
// A batch job that keeps losing would hold up other writers for a whole run each time.
constexpr Duration kLongestContendedRun = 5ms;
constexpr int kLossesOfContendedBatch = 3;
// A run that is cut under a lock holds it for some trips, and a whole line may wait for that. Its unlock is
// usually near, though a busy machine may be slow to get there.
constexpr Duration kGraceUnderLock = 200ms;
constexpr Duration kLongestGrace = 2s;  // With its waits for reads.
constexpr Duration kShortGrace = 5ms;   // For one that is full, polls, or holds others up.
// Losses that were others' doing count only beyond these, since a fallback would make the next loss likelier.
constexpr int kMostForgiven = 8;
constexpr int kMostDoomed = 16;
// Short of what would travel in parts.
constexpr size_t kMostUpdates = kMaxAtomicSteps * 3 / 4;
constexpr size_t kMostBytes = kMaxAtomicBytes / 4;
constexpr size_t kRepeatsOfPoll = 256;
constexpr int kTriesPerDoubling = 4;  // Of the time that a turn may keep others waiting.
// After two tries that missed their deadlines, as behind a slow recall, a reading ends the run instead. One
// that mostly waited for reads counts for less, since the next will find those cached.
constexpr int kLatenessOfTry = 3;
constexpr int kMostLateness = 2 * kLatenessOfTry;
constexpr Duration kLeastMargin = 1ms;
constexpr Duration kMostSlack = 16ms;

bool ends_session(Status status) {
  return status == Status::expired || status == Status::unknown_session || status == Status::outcome_unknown;
}

// Each span costs the leader time. Rivals nearly always meet at a node that each reads and then writes.
void narrow(Claim& claim, const Key& culprit) {
  std::erase_if(claim.reads, [&](const Span& span) {
    return !span.contains(culprit.bytes) && !overlaps_any(claim.writes, span);
  });
  std::erase_if(claim.writes, [&](const Span& span) { return !overlaps_any(claim.reads, span); });
}

}  // namespace

struct Run::State {
  enum class Stage : uint8_t { closed, running, committing, incrementing, claiming };
  struct Try {
    client::AssumedLocks locks;
    Instant began;
    Instant due;
    Duration grace{};
    Duration waited{};  // For reads.
    int waits = 0;
    Duration waited_freely{};
    Instant ended;
    Instant deadline = kNever;   // The end of the first tick that it has read.
    Instant last_call = kNever;  // If it ends by then, it should make that.
    Key busy_lock;
    LogPoint first_look;  // Before any at a lock that came after an assumption.
    std::vector<Span> found_busy;
    std::vector<Forecast> forecasts;  // Once it has ended.
    std::string last_read;
    size_t repeats = 0;
    std::optional<Increment> last;
    bool has_sent_last = false;
    bool had_turn = false;
    std::vector<Key> first_names;  // Of the lock call that began the run, if it may wait.
    Duration first_timeout{};
    Duration shortest_timeout = Duration::max();
    bool has_read_early = false;
    bool was_put_off = false;  // It ended at a read, so that its lock and that record travel together.
  };
  // What lasts through all the tries of one run.
  struct Tries {
    Instant began;
    int lost = 0;
    int late = 0;      // These are not counted as lost.
    int forgiven = 0;  // Nor are these.
    int doomed = 0;
    uint64_t place = 0;  // Of its last turn.
    // Claimed locks that it waits for and frees again. Whoever times out in such a lock's queue must come
    // back to the claims, or a crowd would keep that queue full for ever.
    std::vector<Key> brief_waits;
    bool has_turn = false;
    bool lacks_lock = false;       // So its turn ends early, and says nothing about its forecasts.
    bool lost_its_record = false;  // To its lock's holder, as all behind it would. So it holds the line.
    Key culprit;                   // Of its first loss, until its claims are to name more than that.
    std::vector<Key> crowded;
    Key hoped_for;  // The new record at whose lock it began.
  };

  explicit State(RunSource& from) : source(from) {}

  template <class Work>
  Result call(const Work& work) {
    LARCH_CHECK(stage == Stage::running);
    Result result = work([this](const Read& read) { return guessing.answer(read, tries.lost); });
    guessing.hide_empty_subtrees();
    if (const Duration waited = guessing.take_time_waited(); waited > 0ms) excuse(waited);
    return result;
  }
  auto restamp() {
    return [this](const Provenance& provenance) { return source.restamp(provenance); };
  }
  void begin_try();
  void excuse(Duration waited);
  void note_change();
  void fall_due();
  void note_set(const Set& set);
  bool opens_record(const Read& read) const;
  bool assume(const Lock& lock);
  bool is_probably_lost() const;
  Duration travel() const { return quickest_commit == Duration::max() ? Duration() : quickest_commit; }
  Duration margin_before(Instant deadline);
  Next on_late(Result cause);
  Next commit();
  Next on_applied(Result verdict);
  Next lose(Result cause);
  Next claim(Result cause);
  void note_repeat(const Read& read);
  Claim claim_for_next_try();
  bool is_by_forecast(const Key& culprit) const;
  bool blame_lock(const Result& cause);
  std::vector<ClaimedLock> locks_to_claim();
  Next close(Step step, Result result);

  RunSource& source;
  Transaction transaction;
  client::Guessing guessing{source, transaction};
  client::BusyLocks busy_locks;
  client::Forecasts forecasts;
  client::Memo memo;      // Of level 0, so no rollback bears on it.
  int batch_losses = 0;   // Of late, among runs that have each fallen due.
  bool is_batch = false;  // The last run had to be ended, so the next has no action to keep whole.
  Duration quickest_commit = Duration::max();
  Duration slack{};  // Learnt from commits that came late all the same, as behind recalls.
  Stage stage = Stage::closed;
  Try now;
  Tries tries;
};

void Run::State::begin_try() {
  stage = Stage::running;
  now = {.began = source.now(), .had_turn = tries.place != 0};
  const bool is_contended = batch_losses >= kLossesOfContendedBatch;
  now.due = now.began + (is_contended ? kLongestContendedRun : kLongestRun);
  now.grace = is_contended ? kShortGrace : kGraceUnderLock;
  guessing.begin_try();
  forecasts.start_over();
  memo.clear();
}

// Else a long link or a busy machine would cut each action in pieces, which hold their locks for trips.
void Run::State::excuse(Duration waited) {
  now.waited += waited;
  if (++now.waits <= kFreeWaits) now.waited_freely = now.waited;
  if (now.grace != kShortGrace) {
    now.grace =
        kGraceUnderLock + std::max(now.waited_freely, std::min(now.waited, kLongestGrace - kGraceUnderLock));
  }
  if (batch_losses < kLossesOfContendedBatch && source.now() - waited < now.due)
    now.due = std::min(now.due + waited,
                       now.began + std::max(kLongestRunWithWaits, kLongestRun + now.waited_freely));
}

void Run::State::note_change() {
  const client::Writes& writes = transaction.writes();
  if (writes.count() >= kMostUpdates || writes.bytes() >= kMostBytes ||
      !wire::fits(is_batch ? source.grain() : 0, writes.count(), writes.bytes()))
    fall_due();
}

void Run::State::fall_due() {
  now.due = std::min(now.due, source.now());
  now.grace = kShortGrace;
}

void Run::State::note_set(const Set& set) {
  std::optional<std::string_view> stored = guessing.new_records().stored_in(set.key);
  if (const Result* known = transaction.reads().brought(Get{set.key})) stored = known->value;
  forecasts.on_set(set, stored);
  guessing.new_records().on_set(set.key);
}

// A program that polls may be waiting for somebody who waits for its writes.
void Run::State::note_repeat(const Read& read) {
  const std::string_view key = cache::nearby_start(read);
  if (key.empty() || key != now.last_read) {
    now.last_read = key;
    now.repeats = 0;
  } else if (++now.repeats == kRepeatsOfPoll) {
    fall_due();
  }
}

// Whether the try has only locked a record, and now reads in it.
bool Run::State::opens_record(const Read& read) const {
  return transaction.reads().empty() && !transaction.has_writes() && transaction.level() == 0 &&
         tries.lost == 0 && now.busy_lock.empty() && now.locks.is_one_lock_above(cache::nearby_start(read));
}

bool Run::State::assume(const Lock& lock) {
  if (!now.locks.lock(lock)) return false;
  const size_t known = transaction.reads().locks().size();
  transaction.on_lock(lock);
  const bool is_first = transaction.reads().locks().size() > known;
  for (const Key& name : lock.names) {
    if (tries.lost == 0 && is_first && busy_locks.should_claim_first(name)) now.busy_lock = name;
  }
  return true;
}

bool Run::State::is_probably_lost() const {
  if (!transaction.reads().can_be_checked()) return true;
  return !tries.has_turn && !(guessing.doubted().empty() && now.busy_lock.empty());
}

// The leader's clock is known only from a stamp, which was on its way for a time, and then drifts.
Duration Run::State::margin_before(Instant deadline) {
  const Instant stamped = source.stamped_at();
  if (stamped == kNever) return Duration::max() / 4;
  const Duration age = std::max(deadline - stamped, Duration());
  return kLeastMargin + travel() + slack + (age - shortened_for_drift(age));
}

// Its turn, if it has one still, goes on. Only a run that had met others needs another.
Run::Next Run::State::on_late(Result cause) {
  tries.late += 2 * now.waited > now.ended - now.began ? 1 : kLatenessOfTry;
  if (tries.lost > 0 && !tries.has_turn) {
    transaction.reads().forgive_try();
    guessing.on_lost({}, false);
    return claim(std::move(cause));
  }
  if (tries.has_turn) {
    transaction.start_over();
  } else {
    transaction = {};
  }
  begin_try();
  return {Step::try_again, {}, std::move(cause)};
}

Run::Next Run::State::commit() {
  const client::ReadSet& reads = transaction.reads();
  if (!transaction.has_writes() && now.locks.empty() && reads.are_plain() && !now.has_read_early &&
      reads.holds_here(restamp()))
    return on_applied({});
  if (now.deadline != kNever && now.ended >= now.last_call + (kLeastMargin + travel()) / 2)
    return on_late({.status = Status::conflict, .value = "the run is too late", .number = kRanLate});
  const bool is_timed =
      now.deadline != kNever && (transaction.has_writes() || !planted(Bug::only_writes_have_deadlines));
  // The leader hands the lock on at once if the unlock can't be refused.
  if (auto unlock = now.locks.as_one_unlock(); unlock && reads.empty() && !transaction.has_writes() &&
                                               !now.last && !tries.has_turn && !is_timed &&
                                               now.found_busy.empty()) {
    stage = Stage::committing;
    return {Step::ask, {*std::move(unlock)}};
  }
  Commit commit{.updates = transaction.writes().updates(), .locks = now.locks.steps()};
  transaction.reads().describe(commit, restamp());
  if (is_timed) {
    commit.due = now.deadline;
    commit.proof = {};  // It serves only escrow and a new leader, and neither takes this commit.
  }
  if (!now.found_busy.empty()) {
    commit.still_busy = {coarsened(united(now.found_busy), kMostReadSpans)};
    commit.busy_since = {now.first_look};
    commit.due = std::min(commit.due, now.ended + kLongestClaim);  // So that no old agent or escrow has it.
  }
  commit.is_of_run = true;
  commit.leaves_warnings = {!commit.locks.empty() && !source.shows_warnings()};
  // Before format 7, a commit in parts gives no sums.
  if (now.last) commit.updates.emplace_back(*now.last);
  now.has_sent_last = now.last && !needs_parts(commit.updates);
  if (now.last && !now.has_sent_last) commit.updates.pop_back();

  Next next{Step::ask};
  try {
    for (Command& request : in_parts(std::move(commit))) next.calls.emplace_back(std::move(request));
  } catch (const Error& error) {
    return close(Step::await_calls, Result::failure(error.status(), error.what()));
  }
  stage = Stage::committing;
  tries.has_turn = false;
  return next;
}

Run::Next Run::State::on_applied(Result verdict) {
  if (stage != Stage::incrementing) {
    slack -= slack / 128;
    batch_losses += tries.lost > 0 ? 1 : -1;
    batch_losses = now.ended < now.due ? 0 : std::clamp(batch_losses, 0, 4 * kLossesOfContendedBatch);
    guessing.on_applied(!transaction.has_writes() && now.locks.empty(), tries.lost);
    if (!now.last) return close(Step::go_on, {});
    if (!now.has_sent_last) {
      stage = Stage::incrementing;
      return {Step::ask, {Command(Update(*now.last))}};
    }
    verdict = {.value = std::string((*verdict.nodes.begin()).value)};
  }
  if (verdict.ok()) guessing.new_records().on_sum(now.last.value().key, verdict.value.value_or(""));
  return close(Step::go_on, std::move(verdict));
}

// False if it is none that the program asked for, but one that had lost its cover.
bool Run::State::blame_lock(const Result& cause) {
  bool is_known = cause.number == kLockWasFreed;
  for (const ClaimedLock& lock : transaction.reads().locks()) {
    if (cause.number == kLockIsTaken ? lock.name != cause.key : !client::overlap(lock.name, cause.key))
      continue;
    is_known = true;
    if (now.was_put_off) continue;  // It might have freed that lock again.
    const bool is_new = guessing.new_records().has_new_number(lock.name.bytes);
    if (cause.number == kLockIsTaken) {
      busy_locks.on_refused(lock, now.locks, is_new);
    } else {
      busy_locks.on_freed_meanwhile(lock, now.locks, is_new);
    }
  }
  return is_known;
}

// The next try gets other record numbers, and whoever got these may keep them locked for long.
std::vector<ClaimedLock> Run::State::locks_to_claim() {
  std::vector<ClaimedLock> locks;
  tries.brief_waits.clear();
  // Whoever queues for the header holds the record that all hope for, so that is what the others wait for.
  const bool hopes =
      !now.first_names.empty() && guessing.new_records().has_new_number(now.first_names[0].bytes);
  tries.hoped_for = hopes ? now.first_names[0] : Key{};
  const Duration left =
      std::min(hopes ? now.shortest_timeout : now.first_timeout, Duration(1h)) - (source.now() - tries.began);
  for (const ClaimedLock& lock : transaction.reads().locks()) {
    if (locks.size() == kMaxClaimedLocks || busy_locks.is_awaited(lock.name)) break;
    if (!busy_locks.is_busy(lock.name) && guessing.new_records().has_new_number(lock.name.bytes)) continue;
    // Or one awaited holder would make the whole line await it, and each of those the next.
    const bool is_brief = !now.locks.keeps(lock.name);
    if (is_brief && lock.waits) tries.brief_waits.push_back(lock.name);
    locks.push_back({lock.name, lock.is_shared, lock.waits || is_brief, is_brief});
    if (!is_brief || !lock.waits || (!hopes && std::ranges::count(now.first_names, lock.name) == 0)) continue;
    locks.back().patience = std::max(left, Duration());
  }
  return locks;
}

Claim Run::State::claim_for_next_try() {
  std::vector<ClaimedLock> locks = locks_to_claim();
  const auto is_awaited = [this](const ClaimedLock& lock) { return busy_locks.is_awaited(lock.name); };
  const bool will_keep_locks = std::ranges::any_of(transaction.reads().locks(), is_awaited);
  Claim claim = transaction.restart(now.ended - now.began + travel(), restamp());
  claim.locks = std::move(locks);
  claim.place = {tries.place};
  if (!claim.takes_uncommitted || will_keep_locks) return claim;

  claim.is_of_run = true;
  claim.starts_early = !tries.lost_its_record;
  // What a try without a turn has waited for is cached now, or comes with the turn.
  claim.expected = (now.ended - now.began - (now.had_turn ? Duration() : now.waited) + travel()) *
                   (1 << (tries.lost + tries.doomed) / kTriesPerDoubling);
  if (now.ended >= now.due && batch_losses > 0) return claim;  // It will end elsewhere.
  claim.forecasts = std::move(now.forecasts);
  for (const Forecast& forecast : claim.forecasts) std::erase(claim.writes, Span::node(forecast.key));
  const auto is_of_new_record = [&records = guessing.new_records()](const Span& span) {
    return records.has_new_number(
        std::string_view(span.begin).substr(0, shared_bytes(span.begin, span.end) + 1));
  };
  std::erase_if(claim.reads, is_of_new_record);
  std::erase_if(claim.writes, is_of_new_record);
  if (!tries.culprit.empty()) narrow(claim, tries.culprit);
  if (const std::optional<Span> tail = guessing.tail_to_claim()) {
    for (std::vector<Span>* spans : {&claim.reads, &claim.writes}) {
      if (spans->size() < kMaxClaimedSpans) spans->push_back(*tail);
      *spans = united(std::move(*spans));
    }
  }
  return claim;
}

// A turn ahead of it has failed, or its own was skipped.
bool Run::State::is_by_forecast(const Key& culprit) const {
  return now.had_turn && (std::ranges::count(now.forecasts, culprit, &Forecast::key) > 0 ||
                          std::ranges::any_of(transaction.reads().guesses(), [&](const Condition& guess) {
                            return guess.key == culprit && guess.test == Test::equals;
                          }));
}

Run::Next Run::State::lose(Result cause) {
  const bool is_for_lock = cause.number == kLockIsTaken || cause.number == kLockWasFreed;
  const bool was_doomed = !is_for_lock && is_by_forecast(cause.key);
  tries.lost_its_record =
      now.had_turn && is_for_lock && guessing.new_records().has_new_number(cause.key.bytes);
  if (!was_doomed) tries.culprit = tries.lost + tries.forgiven == 0 ? cause.key : Key{};
  if (was_doomed ? ++tries.doomed <= kMostDoomed
                 : tries.lost_its_record && ++tries.forgiven <= kMostForgiven) {
    transaction.reads().forgive_try();
  } else {
    ++tries.lost;
  }
  if (tries.lost == kMostTries || (is_for_lock && !blame_lock(cause)))
    return close(Step::await_calls, std::move(cause));
  guessing.new_records().on_lost(cause.key, now.forecasts);
  guessing.on_lost(cause.key, stage == Stage::committing && !is_for_lock);
  // The next try will end before that lock. A wait for a turn would only put off the start of its timeout.
  const auto is_awaited = [this](const ClaimedLock& lock) { return busy_locks.is_awaited(lock.name); };
  if (is_for_lock && std::ranges::any_of(transaction.reads().locks(), is_awaited)) {
    transaction = {};
    begin_try();
    return {Step::try_again, {}, std::move(cause)};
  }
  return claim(std::move(cause));
}

Run::Next Run::State::claim(Result cause) {
  stage = Stage::claiming;
  tries.has_turn = true;
  return {Step::try_again, {Read(claim_for_next_try())}, std::move(cause)};
}

Run::Next Run::State::close(Step step, Result result) {
  Next next{step, {}, std::move(result)};
  if (std::exchange(tries.has_turn, false)) next.calls.emplace_back(Read(Claim{}));
  transaction = {};
  stage = Stage::closed;
  return next;
}

Run::Run(RunSource& source) : state_(std::make_unique<State>(source)) {}
Run::~Run() = default;

std::optional<Result> Run::read_unless_guessed(const Read& read) {
  LARCH_CHECK(!is_open());
  return state_->guessing.answer_outside_run(read);
}

void Run::on_sum(const Key& counter, std::string_view sum) {
  state_->guessing.new_records().on_sum(counter, sum);
}

void Run::begin() {
  LARCH_CHECK(!is_open());
  state_->tries = {.began = state_->source.now()};
  state_->busy_locks.begin_run();
  state_->guessing.new_records().on_run_begun();
  state_->begin_try();
}

bool Run::is_open() const { return state_->stage != State::Stage::closed; }
int Run::lost_tries() const { return state_->tries.lost; }

Result Run::read(const Read& read) {
  state_->guessing.allow_putting_off(state_->opens_record(read));
  Result answer = state_->call([&](Transaction::Database database) {
    return state_->transaction.read(read, database,
                                    [this](const Query& query) { return state_->source.edge_of(query); });
  });
  if (answer.ok()) state_->guessing.new_records().on_answer(read, answer);
  state_->guessing.allow_putting_off(false);
  state_->now.was_put_off |= answer.status == Status::retry;
  state_->note_repeat(read);
  if (answer.ok() && level() == 0) state_->memo.add(read, answer);
  return answer;
}

std::optional<client::Memo::Answer> Run::recall(const Read& read) {
  std::optional<client::Memo::Answer> answer = level() == 0 ? state_->memo.find(read) : std::nullopt;
  if (!answer) return answer;
  LARCH_CHECK(state_->stage == State::Stage::running);
  state_->transaction.reads().on_repeat();
  state_->note_repeat(read);
  return answer;
}

Result Run::write(Update update) {
  state_->now.repeats = 0;
  state_->memo.on_write(key_of(update));
  if (const auto* set = std::get_if<Set>(&update)) state_->note_set(*set);
  Result result = state_->call(
      [&](Transaction::Database database) { return state_->transaction.write(std::move(update), database); });
  state_->note_change();
  return result;
}

Result Run::merge(const Merge& merge) {
  state_->memo.on_write(merge.destination);
  Result result = state_->call(
      [&](Transaction::Database database) { return state_->transaction.merge(merge, database); });
  state_->note_change();
  return result;
}

size_t Run::level() const { return state_->transaction.level(); }
void Run::begin_level() { state_->transaction.begin_level(); }
void Run::commit_level() { state_->transaction.commit_level(); }
void Run::roll_back(size_t level) { state_->transaction.roll_back(level); }

bool Run::lock(const Lock& lock, bool is_hopeful) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::running);
  return !state.busy_locks.must_await(lock, is_hopeful) && state.assume(lock);
}

void Run::on_timeout(const Lock& lock, Duration timeout, bool is_first) {
  LARCH_CHECK(timeout > 0s && state_->stage == State::Stage::running);
  State::Try& now = state_->now;
  now.shortest_timeout = std::min(now.shortest_timeout, timeout);
  if (!is_first) return;
  now.first_names = lock.names;
  now.first_timeout = timeout;
}

bool Run::is_crowded(const Lock& lock) const {
  return std::ranges::find_first_of(lock.names, state_->tries.crowded) != lock.names.end();
}

bool Run::is_new_record(const Key& name) const {
  return state_->guessing.new_records().has_new_number(name.bytes);
}

std::optional<Command> Run::look_at(const Lock& lock) {
  // What the try has assumed need be true only at its commit, so the name must then be busy still.
  if (State::Try& now = state_->now; is_ahead_of_facts()) {
    if (!now.first_look) now.first_look = state_->source.restamp(kRestsOnNothing);
    if (!now.first_look || state_->source.stamped_at() == kNever) return std::nullopt;
  }
  // The lock table would let a holder of those pass its queue.
  const auto is_near_own = [this](const Key& name) { return state_->now.locks.keeps_near(name); };
  Command test = Commit{.locks = {BriefLock{lock}}, .keeps_turn = {true}, .leaves_warnings = {true}};
  if (!is_valid(test) || std::ranges::any_of(lock.names, is_near_own)) return std::nullopt;
  return test;
}

Run::Look Run::on_looked(const Lock& lock, const Result& result) {
  if (result.status == Status::conflict && result.number == kLockIsTaken && result.flag) {
    state_->busy_locks.on_seen_busy(lock.names.front());
    if (state_->now.first_look)
      std::ranges::transform(lock.names, std::back_inserter(state_->now.found_busy), &Span::subtree);
    return Look::busy;
  }
  if (!result.ok()) return Look::unclear;
  for (const Key& name : lock.names) state_->busy_locks.on_seen_free(name);
  return state_->assume(lock) ? Look::granted : Look::unclear;
}

bool Run::unlock(const Unlock& unlock) {
  state_->note_change();
  return state_->now.locks.unlock(unlock);
}

bool Run::unlock_all() {
  state_->note_change();
  state_->now.locks.unlock_all();
  return true;
}

bool Run::take_reading(Duration tick) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::running && tick > 0s);
  // The steady clock first, so that a pause between the two makes the deadline early.
  const auto end_of_tick = [&] {
    const Instant steady = state.source.now();
    return steady + tick - state.source.wall_clock() % tick;
  };
  Instant end = end_of_tick();
  if (state.tries.late >= kMostLateness || 2 * state.margin_before(end) >= tick) return false;
  if (end >= state.now.deadline) return true;
  // That is quicker than a rewind, and than a trip.
  if (const Duration left = end - state.source.now();
      left < state.margin_before(end) && state.now.deadline == kNever) {
    state.source.sleep(lengthened_for_drift(left) + 1us);
    end = end_of_tick();
  }
  state.now.deadline = end;
  state.now.last_call = end - state.margin_before(end);
  return true;
}

bool Run::has_assumed() const {
  return !state_->transaction.reads().locks().empty() || !state_->transaction.reads().are_plain();
}

bool Run::has_only_read() const {
  const Transaction& transaction = state_->transaction;
  return !transaction.has_writes() && state_->now.locks.empty() && transaction.reads().are_plain();
}

void Run::on_early_read() { state_->now.has_read_early = true; }

bool Run::early_reads_stand() {
  LARCH_CHECK(state_->stage == State::Stage::running && state_->now.has_read_early && has_only_read());
  state_->now.has_read_early = !state_->transaction.reads().copies_hold(state_->restamp()) &&
                               !planted(Bug::early_reads_outlast_copies);
  return !state_->now.has_read_early;
}

bool Run::is_ahead_of_facts() const {
  const client::ReadSet& reads = state_->transaction.reads();
  return !reads.locks().empty() || reads.saw_uncommitted() || !reads.can_be_checked();
}

Instant Run::due() const {
  const State::Try& now = state_->now;
  return now.locks.keeps_any() ? now.due + now.grace : std::min(now.due, now.last_call);
}

void Run::excuse(Duration idle) { state_->excuse(idle); }
void Run::fall_due() { state_->fall_due(); }

Run::Next Run::end(std::optional<Increment> last) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::running && level() == 0);
  state.now.ended = state.source.now();
  state.is_batch = state.now.ended >= state.now.due;
  state.now.last = std::move(last);
  state.now.forecasts = state.forecasts.end_try(state.tries.has_turn && !state.tries.lacks_lock);
  if (!state.is_probably_lost()) return state.commit();
  return state.lose(
      {.status = Status::conflict,
       .value = "what the run assumed has probably changed",
       .key = state.guessing.doubted().empty() ? state.now.busy_lock : state.guessing.doubted()});
}

Run::Next Run::on_answer(Result answer) {
  State& state = *state_;
  if (state.stage == State::Stage::incrementing) return state.on_applied(std::move(answer));
  LARCH_CHECK(state.stage == State::Stage::committing);
  state.quickest_commit = std::min(state.quickest_commit, state.source.now() - state.now.ended);
  if (answer.ok()) return state.on_applied(std::move(answer));
  if (answer.status == Status::conflict && answer.number == kRanLate) {
    state.slack = std::min(2 * state.slack + kMostSlack / 4, kMostSlack);
    return state.on_late(std::move(answer));
  }
  if (answer.status == Status::conflict) return state.lose(std::move(answer));
  const Step step = ends_session(answer.status) ? Step::fail : Step::await_calls;
  return state.close(step, std::move(answer));
}

void Run::on_claimed(const Result& answer) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::claiming);
  const wire::Claimed turn = state.transaction.on_claimed(answer);
  state.guessing.on_claimed();
  state.tries.place = turn.place;
  state.tries.crowded.clear();
  state.tries.lacks_lock = !turn.taken.empty();
  for (const Key& name : turn.taken) {
    const bool is_brief = std::ranges::count(state.tries.brief_waits, name) > 0;
    state.busy_locks.on_taken(name, is_brief);
    if (is_brief && turn.is_crowded) state.tries.crowded.push_back(name);
  }
  if (state.tries.lacks_lock && !state.tries.hoped_for.empty())
    state.busy_locks.on_taken(state.tries.hoped_for, true);
  state.begin_try();
}

void Run::start_over() {
  LARCH_CHECK(state_->stage == State::Stage::running);
  state_->transaction.start_over();
  state_->begin_try();
}

std::vector<Call> Run::abandon() { return state_->close(Step::fail, {}).calls; }

}  // namespace larch
