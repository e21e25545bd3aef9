// A session's requests are numbered from 1. The next number is carried out, a used one gets its stored reply,
// and one that skips ahead gets `retry`, so that an unlock can't overtake the write that it protects. Each
// request confirms earlier replies, which are then dropped. An ended session still gives those that it has.
#include "state/executor.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted.h"
#include "state/frozen/conditions.h"
#include "state/jobs.h"
#include "state/locks/lock_table.h"
#include "state/transactions/commits.h"
#include "wire/escrow.h"

namespace larch::state {
namespace {

constexpr size_t kMaxEscrowedSetInFormat3 = 4096;

Result ended(const Session& session) {
  if (session.doomed())
    return Result::failure(Status::expired, "a deferred write or unlock failed, or an election was forced");
  return Result::failure(Status::expired, session.progress.phase == Phase::closed
                                              ? "the session was closed"
                                              : "the session's lease ran out");
}

Result behind_merge() { return Result::failure(Status::retry, "a large merge is in the way"); }

bool is_deferred(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  return commit != nullptr ? commit->refusal && commit->refusal->was_deferred
                           : std::holds_alternative<Batch>(command);
}

bool is_too_long(const wire::Owner& owner) {
  return std::max({owner.machine.size(), owner.user.size(), owner.program.size(), owner.release.size()}) >
             wire::kMaxOwnerText ||
         owner.label.value.size() > wire::kMaxLabelBytes;
}

}  // namespace

void Executor::begin_entry(ClusterTime elapsed) {
  pending_before_entry_ = tables_.tree.pending().bytes();
  elapsed = std::clamp(elapsed, ClusterTime{}, std::chrono::floor<ClusterTime>(kMaxTick));
  tables_.now += elapsed;
  tables_.locks->begin_entry(elapsed);
  const ClusterTime now = tables_.now;
  for (Session* session : tables_.sessions.lapsed(now, elapsed)) {
    const size_t own = job_of(tables_, session->id) != 0 ? 1 : 0;
    const bool has_locks =
        tables_.locks->hold_count_of(session->id) > own || tables_.locks->has_berth(session->id);
    if (!tables_.sessions.reprieve(*session, has_locks, now)) end_session(*session, Phase::expired);
  }
  while (const auto waiter = tables_.locks->overdue_waiter(now)) {
    fail_wait(*tables_.sessions.find(*waiter), Locks::timed_out());
  }
  tables_.locks->remove_freed_holds(elapsed);
  // Only now, so that no lock goes to a session whose own lease ends with this tick.
  grant_waits();
  tables_.sessions.forget_ended(now);
  tables_.views.close_old(now);
  tables_.merges.begin_entry(now);
  tables_.parts.drop_stalled(now);
}

void Executor::handle(AttachmentId attachment, wire::Request&& request, std::optional<Result> verdict,
                      const Advice& advice) {
  const Caller caller{attachment, request.route};
  const auto refuse = [&](Result why) { reply(caller, request.session.id, request.number, std::move(why)); };
  Session* session = tables_.sessions.find(request.session);
  if (session == nullptr && tables_.sessions.is_of_lost_history(request.session.id))
    return refuse(
        Result::failure(Status::expired, "a promotion, forced election or restore has lost the session"));
  if (session == nullptr) return refuse(Result::failure(Status::unknown_session, "no such session"));
  // What a deposit confirms may have been heard in a history that this one has lost. A
  // request with no number is the leader's own, and only confirms.
  if (!advice.is_deposit || !request.number || tables_.ledger.format() < kFormat7)
    tables_.sessions.confirm(*session, request.confirmed);

  const Session::Progress& progress = session->progress;
  if (request.number <= progress.used) return answer_repeat(caller, *session, std::move(request));
  if (!session->is_served()) {
    refuse(ended(*session));
    // It may come behind refused requests, so any unused number will do. The work is half done, as at an
    // expiry.
    if (session->doomed() && std::holds_alternative<CloseSession>(request.command))
      end_session(*session, Phase::expired);
    return grant_waits();
  }
  if (request.number != progress.used + 1) {
    return refuse(Result::failure(Status::retry, "an earlier request comes first"));
  }
  if (is_skipped(attachment, *session, request.command)) return;
  // It may take a lock now, and its ping may come too late to keep that.
  if (session->is_silent() && progress.phase == Phase::open) tables_.sessions.renew(*session, tables_.now);
  if (request.label.value) tables_.sessions.set_label(*session, *request.label.value);
  if (progress.waiting) {
    reply(*progress.waiting, session->id, request.number,
          Result::failure(Status::retry, "a later copy of the request is waiting"));
    tables_.locks->confirm_wait(session->id);
    tables_.sessions.set_waiting(*session, caller);
    if (tables_.ledger.format() < kFormat7 || !is_denied(request.command)) return;
    fail_wait(*session, denial(std::get<Commit>(request.command).refusal.value()));
    return grant_waits();
  }

  const bool is_batch = is_deferred(request.command);
  const bool is_part = std::holds_alternative<CommitPart>(request.command);
  const auto* commit = std::get_if<Commit>(&request.command);
  const bool ends_parts = commit != nullptr && commit->parts > 0;
  // A full disk must not end a session, so deferred writes wait for room.
  if (is_batch && verdict) verdict->status = Status::retry;
  std::optional<Result> result =
      verdict ? std::move(verdict) : execute(*session, std::move(request.command), advice);
  if (!result) {
    tables_.sessions.set_waiting(*session, caller);
    outcome_.queued.emplace_back(session->id, request.number);
  } else if (result->status == Status::retry) {
    if (ends_parts) tables_.parts.put_off(session->id, tables_.now);
    refuse(std::move(*result));
  } else {
    const bool is_fatal = is_batch && !result->ok() && !planted(Bug::outlive_failed_batch);
    tables_.merges.end_wait(session->id);
    if (!is_part || !result->ok()) tables_.parts.drop(session->id);
    conclude(caller, *session, std::move(*result));
    if (is_fatal) doom(*session);
  }
  grant_waits();
}

void Executor::handle(AttachmentId attachment, NoRoom&& refused) {
  handle(attachment, std::move(refused.emptied),
         Result::failure(
             Status::unavailable,
             "the servers' disks are nearly full, so the database can't grow; the request did not apply"));
}

void Executor::handle(AttachmentId attachment, Fenced&& fenced) {
  tables_.locks->use_fences_through(fenced.fence - 1);
  handle(attachment, std::move(fenced.request));
  // An earlier copy of the request may have made the grant, with a lower number.
  tables_.locks->use_fences_through(fenced.fence);
}

// A lock call that was recovered from escrow comes by no attachment. If it can't be granted at once then
// nobody was told that it had been, and its client will send it again. Replayed, it might end an heir's
// doubt, or fail on a lock whose unlock has since been told.
bool Executor::is_skipped(AttachmentId attachment, const Session& session, const Command& command) const {
  const auto* lock = std::get_if<Lock>(&command);
  return !attachment && lock != nullptr && !planted(Bug::replay_waiting_lock) &&
         (session.progress.waiting || tables_.locks->is_contended(session.id, *lock));
}

void Executor::handle(AttachmentId attachment, const wire::Ping& ping, WallTime date) {
  wire::Pong pong{.route = ping.route, .tag = ping.tag, .logged_at = {date}};
  for (const wire::Credentials& credentials : ping.sessions) {
    Session* session = tables_.sessions.find(credentials);
    if (session != nullptr && !session->ended()) {
      tables_.sessions.adopt(*session, ping.certificate.value);
      tables_.sessions.set_listener(*session, {attachment, ping.route}, ping.takes_signals.value);
      if (const wire::SignalCounts& counts = session->progress.signals.value; counts != wire::SignalCounts{})
        pong.signals.push_back({session->id, counts});
    }
    if (session == nullptr || !session->is_served()) {
      pong.ended.push_back(credentials.id);
    } else if (session->progress.phase == Phase::ending) {
      pong.ending.push_back(credentials.id);
    } else {
      tables_.sessions.renew(*session, tables_.now);
    }
  }
  for (const wire::Credentials& credentials : ping.dead.value) {
    Session* session = tables_.sessions.find(credentials);
    if (session != nullptr && session->progress.wants_reprieves.value)
      tables_.sessions.refuse_renewals(*session);
  }
  for (const wire::Credentials& credentials : ping.silent.value) {
    Session* session = tables_.sessions.find(credentials);
    if (session == nullptr || session->ended()) {
      pong.ended.push_back(credentials.id);
    } else {
      tables_.sessions.shorten_lease(*session, tables_.now);
      tables_.locks->table()->touch(session->id);
    }
  }
  for (const wire::Ping::Label& label : ping.labels.value) {
    Session* session = tables_.sessions.find(label.session);
    if (session != nullptr && !session->ended() && session->progress.used == label.after &&
        !session->progress.waiting)
      tables_.sessions.set_label(*session, label.text);
  }
  outcome_.outgoing.push_back({attachment, std::move(pong)});
}

void Executor::handle(AttachmentId attachment, const wire::Open& open, WallTime date) {
  wire::Opened opened{.route = open.route, .nonce = open.nonce, .logged_at = {date}};
  opened.status = resume_or_open(open, opened.session);
  if (opened.status == Status::ok)
    tables_.sessions.set_listener(*tables_.sessions.find(opened.session), {attachment, open.route},
                                  open.takes_signals.value);
  outcome_.outgoing.push_back({attachment, opened});
}

void Executor::handle(const wire::Cancel& cancel) {
  Session* session = tables_.sessions.find(cancel.session);
  if (session == nullptr || !session->progress.waiting || cancel.number != session->progress.used + 1) return;
  fail_wait(*session, Result::failure(Status::cancelled, "the wait was cancelled"));
  grant_waits();
}

void Executor::handle(const RaiseFormat& raise) {
  if (raise.to > tables_.options.newest_format) {
    throw std::runtime_error(
        fmt::format("the log goes on in format {}, and this program reads up to format {}", raise.to,
                    tables_.options.newest_format));
  }
  Locks::raise_format(tables_.locks, tables_.options, tables_.ledger, tables_.shares, raise.to);
  grant_waits();
}

void Executor::handle(const Ruling& ruling) {
  LockTable* table = tables_.locks->table();
  if (table != nullptr && table->follow(ruling)) {
    fail_wait(*tables_.sessions.find(ruling.wait.session),
              Result::failure(Status::deadlock, "the lock's holder is waiting for this session's locks"));
  }
  grant_waits();
}

void Executor::handle(const ReturnWaits& order) {
  LockTable* table = tables_.locks->table();
  if (table == nullptr) return;
  std::vector<Session*> waiters;
  for (const Wait& wait : table->waits().by_arrival()) {
    // If an earlier leader told it that it has the lock, it must get it.
    if (!wait.is_doubted) waiters.push_back(tables_.sessions.find(wait.id.session));
  }
  for (Session* session : waiters) {
    const Caller caller = session->progress.waiting.value();
    if (std::ranges::binary_search(order.attached, caller.attachment)) continue;
    table->drop_wait(session->id);
    tables_.sessions.set_waiting(*session, std::nullopt);
    reply(caller, session->id, session->progress.used + 1,
          Result::failure(Status::retry, "its agent may have other rights"));
  }
  grant_waits();
}

void Executor::answer_repeat(const Caller& caller, Session& session, wire::Request&& request) {
  Result result = request.number > session.progress.confirmed
                      ? SessionTable::stored_reply(session, request.number)
                      : Result::failure(Status::invalid, "the reply to this request was already confirmed");
  if (planted(Bug::forget_replies) && session.is_served() && !spans_written(request.command).empty()) {
    result = execute(session, std::move(request.command)).value_or(result);
  }
  reply(caller, session.id, request.number, std::move(result), true);
}

std::optional<Result> Executor::execute(Session& session, Command&& command, const Advice& advice) {
  try {
    tables_.ledger.format() >= kFormat6 ? check(command) : check_by_old_rules(command);
    if (!tables_.parts.watches_writes()) return execute_checked(session, std::move(command), advice);
    const std::vector<Span> written = spans_written(command);
    if (tables_.parts.holds_back(session.id, written))
      return Result::failure(Status::retry, "a large transaction comes first");
    std::optional<Result> result = execute_checked(session, std::move(command), advice);
    if (result && result->ok()) tables_.parts.on_written(written);
    return result;
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

std::optional<Result> Executor::execute_checked(Session& session, Command&& command, const Advice& advice) {
  using Answer = std::optional<Result>;
  if (is_entry_too_full_for(command)) return Result::failure(Status::retry, "the server is busy writing");
  const auto write = [&](auto&& what, const auto&... more) -> Answer {
    return tables_.merges.apply(session.id, std::forward<decltype(what)>(what), tables_.now, more...)
        .value_or(behind_merge());
  };
  return std::visit(
      Overloaded{
          [&](Update& update) { return write(std::move(update), advice); },
          [&](Merge& merge) { return write(merge); },
          [&](Atomic& atomic) { return write(std::move(atomic), advice); },
          [&](Batch& batch) -> Answer { return apply(session, std::move(batch), advice); },
          [&](Commit& commit) -> Answer {
            return state::apply(tables_, session.id, std::move(commit), advice).value_or(behind_merge());
          },
          [&](CommitPart& part) -> Answer {
            return tables_.parts.add(session.id, session.progress.used + 1, std::move(part), tables_.now);
          },
          [&](Lock& lock) -> Answer {
            return tables_.locks->lock(session.id, std::move(lock), tables_.now, Limits::usual);
          },
          [&](Unlock& unlock) -> Answer {
            tables_.locks->unlock(session.id, unlock);
            return Result{};
          },
          [&](UnlockAll& /*command*/) -> Answer {
            tables_.locks->unlock_all(session.id, Freeing::unlocked);
            return Result{};
          },
          [&](PassOnWarning& /*command*/) -> Answer {
            tables_.locks->pass_on_warning(session.id);
            return Result{};
          },
          [&](RestoreWarning& warning) -> Answer {
            tables_.locks->restore_warning(session.id, warning.names);
            return Result{};
          },
          [&](OpenView& /*command*/) -> Answer {
            return tables_.views.open(session.id, tables_.now, tables_.store, tables_.tree.pending(),
                                      tables_.merges.running());
          },
          [&](RenewView& renew) -> Answer {
            tables_.views.renew(session.id, renew.view, tables_.now);
            return Result{};
          },
          [&](CloseView& close) -> Answer {
            tables_.views.close(session.id, close.view);
            return Result{};
          },
          [&](GiveUpLease& /*command*/) -> Answer {
            tables_.sessions.cut_lease(session, tables_.now);
            return Result{};
          },
          [&](SignalJob& order) -> Answer { return signal_job(tables_, order, outcome_.outgoing); },
          [&](ListJobs& range) -> Answer { return list_jobs(tables_, range); },
          [&](UnknownCommand& /*command*/) -> Answer { std::abort(); },  // None passes the check.
          [&](CloseSession& /*command*/) -> Answer {
            end_session(session, Phase::closed);
            return Result{};
          }},
      command);
}

Result Executor::apply(const Session& session, Batch&& batch, const Advice& advice) {
  // The leader has asked for no right to these.
  for (const Lock& lock : batch.locks) {
    if (tables_.ledger.format() < kFormat7) break;
    if (const Key* name = tables_.locks->table()->first_uncovered(session.id, lock.names))
      return denial({Refusal::Cause::may_not_lock, *name});
  }
  std::optional<std::vector<Span>> spared =
      tables_.merges.make_way(session.id, batch.updates, tables_.now, advice);
  if (!spared) return behind_merge();
  // Once it has its first lock it can't be tried again, so it waits now for the room that is being made.
  if (!batch.locks.empty() && tables_.locks->puts_off_batches())
    return Result::failure(Status::retry, "the lock table is full of freed locks");
  // The locks come first, since after a failure they end with their cover, but updates couldn't be taken
  // back.
  for (Lock& lock : batch.locks) {
    const bool is_first = &lock == &batch.locks.front();
    lock.timeout = 0ms;
    Result grant = tables_.locks->lock(session.id, std::move(lock), tables_.now, Limits::stretched).value();
    if (grant.status == Status::retry && !is_first) grant.status = Status::limit;
    if (!grant.ok()) return grant;
  }
  Atomic group{.updates = std::move(batch.updates)};
  Result result = spared->empty()
                      ? tables_.merges.apply(session.id, std::move(group), tables_.now, advice).value()
                      : tables_.merges.apply_sparing(*std::move(spared), std::move(group), advice);
  if (!result.ok()) return result;
  for (const Unlock& unlock : batch.unlocks) tables_.locks->unlock(session.id, unlock);
  if (batch.unlock_all) tables_.locks->unlock_all(session.id, Freeing::unlocked);
  return result;
}

bool Executor::is_entry_too_full_for(const Command& command) {
  const size_t output = tables_.tree.pending().bytes() - pending_before_entry_;
  if (std::holds_alternative<OpenView>(command)) return output > tables_.options.entry_output_for_views;
  if (output <= tables_.options.entry_output_for_writes || spans_written(command).empty()) return false;
  // Its caller may have been told already.
  const uint32_t format = tables_.ledger.format();
  if (format >= kFormat4) return !wire::checked_fits_escrow(command);
  const auto* set = std::get_if<Set>(std::get_if<Update>(&command));
  return format < kFormatWithEscrow || set == nullptr ||
         set->key.bytes.size() + set->value.size() > kMaxEscrowedSetInFormat3;
}

Status Executor::resume_or_open(const wire::Open& open, SessionId& id) {
  if (Session* session = tables_.sessions.find(open)) {
    id = session->id;
    if (!session->is_served()) return Status::expired;
    // `ok` would tell the client that its lease was renewed.
    if (session->progress.phase == Phase::ending) return Status::retry;
    tables_.sessions.renew(*session, tables_.now);
    return Status::ok;
  }
  if (is_too_long(open.owner) || !tables_.shares.has_room(open.owner.certificate.value, Stock::sessions, 1,
                                                          tables_.options.max_sessions)) {
    return Status::limit;
  }
  id = outcome_.opened.emplace_back(tables_.sessions.open(open, tables_.now).summary()).id;
  return Status::ok;
}

void Executor::doom(Session& session) {
  if (tables_.ledger.format() < kFormat5) return end_session(session, Phase::expired);
  tables_.sessions.doom(session);
  if (session.progress.waiting) fail_wait(session, ended(session));
  outcome_.doomed.push_back(session.id);
}

void Executor::doom_all() {
  for (const auto& [id, session] : tables_.sessions.live()) {
    if (session->is_served()) doom(*tables_.sessions.find(id));
  }
}

void Executor::end_session(Session& session, Phase how) {
  LARCH_CHECK(!session.ended());
  const std::optional<Caller> waiting = session.progress.waiting;
  tables_.sessions.end(session, how, tables_.now);
  if (waiting) reply(*waiting, session.id, session.progress.used + 1, ended(session));
  tables_.locks->unlock_all(session.id, how == Phase::expired ? Freeing::expired : Freeing::closed);
  tables_.views.close_all(session.id);
  tables_.parts.drop(session.id);
  outcome_.ended.push_back(session.id);
}

void Executor::fail_wait(Session& session, Result why) {
  LARCH_CHECK(session.progress.waiting && !why.ok());
  tables_.locks->drop_wait(session.id);
  conclude(*session.progress.waiting, session, std::move(why));
}

void Executor::grant_waits() {
  while (auto grant = tables_.locks->next_grant(tables_.now)) {
    Session& session = *tables_.sessions.find(grant->session);
    LARCH_CHECK(session.progress.waiting && !session.ended());
    conclude(*session.progress.waiting, session, std::move(grant->result));
  }
}

void Executor::conclude(Caller caller, Session& session, Result result) {
  tables_.sessions.store_reply(session, result);
  reply(caller, session.id, session.progress.used, std::move(result));
}

void Executor::reply(const Caller& caller, SessionId session, RequestNumber number, Result result,
                     bool repeat) {
  outcome_.outgoing.push_back(
      {caller.attachment, wire::Reply{caller.route, session, number, repeat, std::move(result)}});
}

}  // namespace larch::state
