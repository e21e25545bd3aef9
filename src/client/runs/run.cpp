#include "client/runs/run.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "client/runs/assumed_locks.h"
#include "client/runs/clock_readings.h"
#include "client/runs/guessing.h"

namespace larch {
namespace {

using Step = Run::Next::Step;

constexpr Duration kLongestRun = 50ms;
// A run that is cut under a lock holds it for some trips, and its unlock is usually near.
constexpr Duration kGraceUnderLock = 5ms;
// Short of what would travel in parts.
constexpr size_t kMostUpdates = kMaxAtomicSteps * 3 / 4;
constexpr size_t kMostBytes = kMaxAtomicBytes / 4;
constexpr int kClaimsAfterBusyLock = 16;
constexpr int kWaitsAfterTakenLock = 2;

bool overlap(const Key& one, const Key& other) { return one.contains(other) || other.contains(one); }

bool ends_session(Status status) {
  return status == Status::expired || status == Status::unknown_session || status == Status::outcome_unknown;
}

}  // namespace

struct Run::State {
  enum class Stage : uint8_t { closed, running, committing, incrementing, claiming };
  struct Try {
    client::AssumedLocks locks;
    client::ClockReadings clock;
    Instant began;
    Instant due;
    Instant ended;
    Key busy_lock;
    std::optional<Increment> last;
    bool has_sent_last = false;
  };
  // What lasts through all the tries of one run.
  struct Tries {
    int lost = 0;
    bool has_turn = false;
    LogPoint turn_began;
    std::vector<Key> refused;  // Locks for which a commit has failed.
    std::vector<Key> taken;    // Those that the next try must await.
  };

  explicit State(RunSource& from) : source(from) {}

  template <class Work>
  Result call(const Work& work) {
    LARCH_CHECK(stage == Stage::running);
    Result result = work([this](const Read& read) { return guessing.answer(read, tries.lost); });
    guessing.hide_empty_subtrees();
    return result;
  }
  auto restamp() {
    return [this](const Provenance& provenance) { return source.restamp(provenance); };
  }
  void begin_try();
  void note_size();
  bool is_probably_lost() const;
  Next commit();
  Next on_applied(Result verdict);
  Next lose(Result cause);
  bool blame_lock(const Result& cause);
  std::vector<ClaimedLock> locks_to_claim();
  Next close(Step step, Result result);

  RunSource& source;
  Transaction transaction;
  client::Guessing guessing{source, transaction};
  client::Doubts busy_locks;   // A run that takes one of these had better claim first.
  client::Doubts taken_locks;  // And these had better be awaited.
  Duration quickest_commit = Duration::max();
  Stage stage = Stage::closed;
  Try now;
  Tries tries;
};

void Run::State::begin_try() {
  stage = Stage::running;
  now = {.began = source.now()};
  now.due = now.began + kLongestRun;
  guessing.begin_try();
}

void Run::State::note_size() {
  const client::Writes& writes = transaction.writes();
  if (writes.count() >= kMostUpdates || writes.bytes() >= kMostBytes)
    now.due = std::min(now.due, source.now());
}

bool Run::State::is_probably_lost() const {
  if (!now.clock.can_be_checked() || !transaction.reads().can_be_checked()) return true;
  return !tries.has_turn && !(guessing.doubted().empty() && now.busy_lock.empty());
}

Run::Next Run::State::commit() {
  const client::ReadSet& reads = transaction.reads();
  if (!transaction.has_writes() && now.locks.empty() && reads.are_plain() && reads.holds_here(restamp()))
    return on_applied({});
  Commit commit{.updates = transaction.writes().updates(), .locks = now.locks.steps()};
  transaction.reads().describe(commit, restamp());
  now.clock.describe(commit);
  // A commit in parts gives no sums.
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
    guessing.on_applied(!transaction.has_writes() && now.locks.empty());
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
  bool is_known = false;
  for (const ClaimedLock& lock : transaction.reads().locks()) {
    if (!overlap(lock.name, cause.key)) continue;
    is_known = true;
    busy_locks.raise(lock.name.bytes, kClaimsAfterBusyLock);
  }
  if (cause.number == kLockWasFreed) return true;
  // A claim can't tell that a name which its session holds must go to a waiter first.
  const bool is_hopeless = now.locks.frees_earlier() || std::ranges::count(tries.refused, cause.key) > 0;
  (is_hopeless ? tries.taken : tries.refused).push_back(cause.key);
  return is_known;
}

// The next try gets other record numbers, and whoever got these may keep them locked for long.
std::vector<ClaimedLock> Run::State::locks_to_claim() {
  std::vector<ClaimedLock> locks;
  for (const ClaimedLock& lock : transaction.reads().locks()) {
    if (locks.size() == kMaxClaimedLocks || std::ranges::count(tries.taken, lock.name) > 0) break;
    if (busy_locks.has(lock.name.bytes) || !guessing.new_records().has_new_number(lock.name))
      locks.push_back(lock);
  }
  return locks;
}

Run::Next Run::State::lose(Result cause) {
  const bool is_for_lock = cause.number == kLockIsTaken || cause.number == kLockWasFreed;
  if (++tries.lost == kMostTries || (is_for_lock && !blame_lock(cause)))
    return close(Step::await_calls, std::move(cause));
  guessing.on_lost(is_for_lock ? Key() : cause.key);
  const Duration travel = quickest_commit == Duration::max() ? Duration() : quickest_commit;
  std::vector<ClaimedLock> locks = locks_to_claim();
  Claim claim = transaction.restart(now.ended - now.began + travel, restamp());
  claim.locks = std::move(locks);
  stage = Stage::claiming;
  tries.has_turn = true;
  return {Step::try_again, {Read(std::move(claim))}, std::move(cause)};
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
  state_->tries = {};
  state_->begin_try();
}

bool Run::is_open() const { return state_->stage != State::Stage::closed; }
int Run::lost_tries() const { return state_->tries.lost; }

Result Run::read(const Read& read) {
  Result answer =
      state_->call([&](Transaction::Database database) { return state_->transaction.read(read, database); });
  if (answer.ok()) state_->guessing.new_records().on_answer(read, answer);
  return answer;
}

Result Run::write(Update update) {
  Result result = state_->call(
      [&](Transaction::Database database) { return state_->transaction.write(std::move(update), database); });
  state_->note_size();
  return result;
}

Result Run::merge(const Merge& merge) {
  Result result = state_->call(
      [&](Transaction::Database database) { return state_->transaction.merge(merge, database); });
  state_->note_size();
  return result;
}

size_t Run::level() const { return state_->transaction.level(); }
void Run::begin_level() { state_->transaction.begin_level(); }
void Run::commit_level() { state_->transaction.commit_level(); }
void Run::roll_back(size_t level) { state_->transaction.roll_back(level); }

bool Run::lock(const Lock& lock) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::running);
  const auto is_taken = [&](const Key& name) {
    return std::ranges::count(state.tries.taken, name) > 0 || state.taken_locks.lessen(name.bytes);
  };
  if (std::ranges::any_of(lock.names, is_taken) || !state.now.locks.lock(lock)) return false;
  state.transaction.on_lock(lock);
  for (const Key& name : lock.names) {
    if (state.busy_locks.lessen(name.bytes)) state.now.busy_lock = name;
  }
  return true;
}

bool Run::unlock(const Unlock& unlock) { return state_->now.locks.unlock(unlock); }

bool Run::unlock_all() {
  state_->now.locks.unlock_all();
  return true;
}

void Run::before_clock() {
  State& state = *state_;
  const std::vector<ClaimedLock>& locks = state.transaction.reads().locks();
  client::ReadSet& reads = state.transaction.reads();
  if (state.stage != State::Stage::running || !state.now.clock.has_news(locks.size(), reads)) return;
  state.now.clock.date(locks, reads, std::max(state.tries.turn_began, state.source.restamp(kRestsOnNothing)));
}

bool Run::has_assumed() const {
  return !state_->transaction.reads().locks().empty() || !state_->transaction.reads().are_plain();
}

Instant Run::due() const { return state_->now.due + (state_->now.locks.keeps_any() ? kGraceUnderLock : 0ms); }

Run::Next Run::end(std::optional<Increment> last) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::running && level() == 0);
  state.now.ended = state.source.now();
  state.now.last = std::move(last);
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
  if (answer.status == Status::conflict) return state.lose(std::move(answer));
  const Step step = ends_session(answer.status) ? Step::fail : Step::await_calls;
  return state.close(step, std::move(answer));
}

void Run::on_claimed(const Result& answer) {
  State& state = *state_;
  LARCH_CHECK(state.stage == State::Stage::claiming);
  const wire::Claimed turn = state.transaction.on_claimed(answer);
  state.guessing.on_claimed();
  state.tries.turn_began = turn.logged;
  for (const Key& name : turn.taken) {
    state.tries.taken.push_back(name);
    state.taken_locks.raise(name.bytes, kWaitsAfterTakenLock);
  }
  state.begin_try();
}

void Run::start_over() {
  LARCH_CHECK(state_->stage == State::Stage::running);
  state_->transaction.start_over();
  state_->begin_try();
}

std::vector<Call> Run::abandon() { return state_->close(Step::fail, {}).calls; }

}  // namespace larch
