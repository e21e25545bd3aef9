#include "gtm/library/process.h"

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/routine_name.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/host.h"
#include "gtm/library/jobs/expired_jobs.h"
#include "gtm/library/jobs/jobs.h"
#include "gtm/library/rewind/rewind.h"
#include "gtm/setup/notices.h"
#include "tree/transaction/guesses.h"

namespace larch::gtm {
namespace {

constexpr Duration kLongestGoodbye = 5s;
// There may be hundreds of processes, and what they keep is mostly an index of the agent's shared ranges.
constexpr size_t kCacheBytes = 4 << 20;

// Only a small write goes by escrow.
std::optional<std::vector<Span>> spans_if_small(const Command& command) {
  constexpr size_t kMostUpdates = 256;
  const size_t updates = updates_of(command).size();
  const auto* commit = std::get_if<Commit>(&command);
  if (updates > kMostUpdates || (commit != nullptr ? commit->parts > 0 : updates == 0)) return std::nullopt;
  return spans_written(command);
}

}  // namespace

std::optional<Result> Process::refusal_in_transaction() const {
  if (interpreter_.transaction_level() == 0) return std::nullopt;
  return Result::failure(Status::invalid, "this call can be no part of a transaction");
}

bool Process::has_own_job(const Key& key) const {
  if (own_job_.empty()) own_job_ = Key{std::string(1, '\0')}.child(interpreter_.job().string()).bytes;
  return key.bytes.find(own_job_) != std::string::npos;
}

bool Process::is_scratch(const Key& key) const {
  return (key.name() == "TMP" || key.name() == "UTILITY" || planted(Bug::any_global_is_scratch)) &&
         has_own_job(key);
}

Session& Process::session() {
  settle({});
  if (session_) return *session_;
  if (!client_)
    client_ = Client({.agents = {settings_.agent}, .cache_bytes = kCacheBytes, .on_signal = take_job_signal});
  session_.emplace(client_->start_session({.on_state = on_session_state,
                                           .reports_on_loop = true,
                                           .shows_warnings = false,
                                           .has_one_holder = true,
                                           .wants_reprieves = settings_.reopens}));
  // So that the agent has its first news by the first read.
  floor_.want_to_follow(*session_, speculation_ != nullptr);
  return *session_;
}

void Process::note_routine() {
  if (!session_ || forked_) return;
  const uintptr_t header = header_of(interpreter_.frame());
  if (std::exchange(noted_routine_, header) != header || session_->wants_routine())
    session_->set_routine(routine_named_by(header));
}

Result Process::read(const Read& read) {
  if (!abandoned_.empty() && !settle(ends_read())) return interrupted();
  session();
  if (std::optional<Result> cached = try_read(read)) return std::move(*cached);
  return ask(read, ends_read(), When::at_floor);
}

Result Process::read(const Read& read, const Condition& gives_up, When when) {
  if (!settle(gives_up)) return interrupted();
  return prefer_copy(read, ask(read, gives_up, when), when);
}

Result Process::ask(const Read& read, const Condition& gives_up, When when) {
  renew_floor_if_due();
  // Only the leader answers a claim.
  const auto* claim = std::get_if<Claim>(&read);
  const bool has_floor = floor_.follows() && claim == nullptr;
  Ticket ticket = !has_floor ? start(read) : session_->start(read, floor_for(read, when));
  std::optional<Result> answer = await_result(ticket, gives_up);
  if (!answer) return interrupted();
  // That kind is only about answers that it has had already.
  if (claim == nullptr || claim->unwritten.empty()) floor_.on_answer(*answer);
  return std::move(*answer);
}

void Process::renew_floor() {
  const bool has_runs = speculation_ != nullptr && !forked_ && !exiting_;
  floor_.renew(*session_, has_runs ? speculation_->should_follow() : Floor::Follow::no);
}

bool Process::renew_floor_if_due() {
  const bool is_due = floor_.is_due(BootClock::now());
  if (is_due) renew_floor();
  return is_due;
}

Instant Process::before_request() {
  renew_floor_if_due();
  return BootClock::now();
}

bool Process::would_read_early() {
  if (!session_) return false;
  if (floor_.has_input()) renew_floor();
  return floor_.would_read_early(*session_);
}

bool Process::has_reached_floor() {
  if (!session_) return true;
  if (floor_.has_input()) renew_floor();
  return floor_.is_reached(*session_) || planted(Bug::stand_below_floor);
}

uint64_t Process::inputs() {
  if (session_ && floor_.has_input()) renew_floor();
  return floor_.inputs();
}

bool Process::sees_inputs() const { return speculation_ != nullptr && rewind::sees_all_inputs(); }

void Process::begin_instant() {
  if (session_ && floor_.has_input()) renew_floor();
  floor_.begin_instant();
}

Result Process::prefer_copy(const Read& read, Result answer, When when) {
  if (!answer.ok() || answer.provenance.is_guess || answer.provenance.copy) return answer;
  const auto* guess = std::get_if<Guess>(&read);
  return try_read(guess != nullptr ? question_of(*guess) : read, when).value_or(std::move(answer));
}

std::optional<Result> Process::try_read(const Read& read, When when) {
  if (!session_) return std::nullopt;
  if (floor_.has_input()) renew_floor();
  std::optional<Result> answer = read_copy(read, when);
  if (!answer && floor_.follows() && renew_floor_if_due()) answer = read_copy(read, when);
  if (answer) floor_.on_answer(*answer);
  return answer;
}

client::Floor Process::floor_for(const Read& read, When when) const {
  if (when == When::at_floor) return floor_.whole();
  return when == When::early ? floor_.early(read) : floor_.before_own_writes();
}

std::optional<Result> Process::read_copy(const Read& read, When when) {
  if (!floor_.follows()) return session_->try_read(read);
  // Their replies have yet to raise the floor.
  if (!abandoned_.empty()) return std::nullopt;
  return session_->try_read(read, floor_for(read, when));
}

bool Process::has_lasting_session() const {
  if (!session_ || forked_ || exiting_) return false;
  const SessionState state = session_->state();
  return state == SessionState::live || state == SessionState::in_doubt;
}

bool Process::is_ready() {
  if (!has_lasting_session() || session_->state() != SessionState::live) return false;
  return settle([this, last = BootClock::now() + kLongestWait] { return has_come(last); });
}

Result Process::read_page(Walk& walk) {
  if (!settle(ends_read())) return interrupted();
  Ticket ticket = walk.start_next_page();
  return await_until(ticket, ends_read()).value_or(interrupted());
}

std::optional<Result> Process::refusal_of(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  const bool writes = !updates_of(command).empty() || std::holds_alternative<Merge>(command) ||
                      (commit != nullptr && commit->parts > 0);
  return writes && speculation_ != nullptr ? speculation_->refusal_of_write() : std::nullopt;
}

Result Process::execute(Command command) {
  before_awaited_call();
  if (std::optional<Result> refusal = refusal_of(command)) return std::move(*refusal);
  if (std::optional<Result> result = session().try_execute(command)) return std::move(*result);
  const Instant sent = before_request();
  auto written = floor_.follows() ? spans_if_small(command) : std::nullopt;
  Ticket ticket = session_->start(std::move(command));
  Result reply = *await_until(ticket, {}, std::move(written));
  floor_.on_fresh_reply(reply, sent);
  return reply;
}

Result Process::execute_all(std::vector<Command> commands) {
  before_awaited_call();
  if (std::optional<Result> refusal = refusal_of(commands.back())) return std::move(*refusal);
  session();
  return *exchange({std::make_move_iterator(commands.begin()), std::make_move_iterator(commands.end())});
}

std::optional<Result> Process::exchange(std::vector<larch::Call> calls, const Condition& gives_up) {
  const Instant sent = before_request();
  const auto* only = floor_.follows() && calls.size() == 1 ? std::get_if<Command>(&calls.front()) : nullptr;
  auto written = only != nullptr ? spans_if_small(*only) : std::nullopt;
  std::list<Ticket> tickets;
  for (larch::Call& call : calls) tickets.push_back(start(std::move(call)));
  std::optional<Result> result;
  for (; !tickets.empty(); tickets.pop_front()) {
    result = await_until(tickets.front(), gives_up, std::exchange(written, {}));
    if (!result) break;
  }
  for (Ticket& ticket : tickets) abandon(std::move(ticket));
  if (result) floor_.on_fresh_reply(*result, sent);
  return result;
}

void Process::check_holds(const std::vector<Key>& names) const {
  if (!names.empty()) LARCH_CHECK(session_->holds_all(names) || !has_lasting_session());
}

// Nobody will wait for it soon, so the client's thread has to send it.
void Process::abandon(Ticket ticket) {
  watch(ticket);
  abandoned_.push_back(std::move(ticket));
}

// A call that is made behind a lock call would fail with it.
bool Process::settle(const Condition& gives_up) {
  for (; !abandoned_.empty(); abandoned_.pop_front()) {
    if (!await_until(abandoned_.front(), gives_up)) return false;
  }
  return true;
}

Result Process::await(Ticket ticket, const std::function<void()>& meanwhile) {
  return *await_until(ticket, [&] {
    if (meanwhile) meanwhile();
    return false;
  });
}

std::optional<Result> Process::await_until(Ticket& ticket, const Condition& gives_up,
                                           std::optional<std::vector<Span>> written) {
  std::optional<Result> result = await_result(ticket, gives_up);
  if (result) floor_.on_reply(*result, std::move(written));
  return result;
}

void Process::free_locks_at_exit() {
  if (!session_ || forked_ || closed_ || std::exchange(has_freed_locks_, true)) return;
  // Only a close is sure to follow a lock call that may be unanswered.
  if (kept_until_close_.empty() || is_told_to_stop() || !abandoned_.empty()) return close();
  Ticket ticket = start(Command(Commit{.locks = {UnlockAll{}, Lock{{kept_until_close_}}}}));
  const std::optional<Result> result = ticket.take(kLongestCancel);
  if (!result) return abandon(std::move(ticket));
  if (!result->ok()) close();
}

// All the waits of a process that is ending share it.
Instant Process::end_of_goodbye() {
  return goodbye_ends_ = std::min(goodbye_ends_, BootClock::now() + kLongestGoodbye);
}

void Process::close() {
  if (!session_ || forked_ || std::exchange(closed_, true)) return;
  session_->hurry_counts();
  session_->cancel_lock();
  (void)session_->start(Command(CloseSession{}))
      .take(std::max(end_of_goodbye() - BootClock::now(), kLongestWait));
}

void tell_user(std::string_view code, std::string_view text) {
  give_notice(fmt::format("%LARCH-{}, {}", code, text));
}

void give_up(std::string_view code, std::string_view text) {
  tell_user(code, text);
  ::_exit(EXIT_FAILURE);
}

}  // namespace larch::gtm
