#include "state/sessions/session_table.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "state/sessions/last_calls.h"

namespace larch::state {
namespace {

constexpr size_t kMostEpochs = 16;

constexpr size_t kBusyBytes = sizeof(Session) - sizeof(wire::Owner);

struct ReplyKey {
  SessionId session;
  RequestNumber number;
  LARCH_FIELDS(session, number)
};

ClusterTime lease_length() {
  return std::chrono::ceil<ClusterTime>(planted(Bug::expire_early) ? kSessionLease / 4 : kSessionLease);
}

bool by_id(const Session* left, const Session* right) { return left->id < right->id; }
bool by_deadline(const Session* left, const Session* right) {
  return left->progress.deadline < right->progress.deadline;
}

}  // namespace

uint64_t digest_in(Table table, const Session::Identity& row) {
  return table == Table::plain_identities ? digest_of(row.digest) : row.digest;
}

OpenSession Session::summary() const {
  const wire::Owner& owner = identity.owner;
  return {id, secret, XXH3_64bits_withSeed(owner.machine.data(), owner.machine.size(), owner.process),
          progress.used, progress.wants_reprieves.value};
}

SessionTable::SessionTable(const Options& options, Ledger& ledger, Shares& shares, const Rows& rows)
    : options_(options),
      ledger_(ledger),
      shares_(shares),
      counters_(rows.only<Counters>(Table::session_counters)) {
  rows.for_each<Index, LastCalls>(
      Table::last_calls, [this](Index entry, const LastCalls& /*calls*/) { last_calls_.insert(entry); });
  for (const Table table : {Table::plain_identities, Table::identities}) {
    rows.for_each<SessionId, Session::Identity>(
        table, [&](SessionId id, Session::Identity identity) { add(id, std::move(identity), table); });
  }
  rows.for_each<SessionId, Session::Progress>(Table::progress,
                                              [this](SessionId id, Session::Progress progress) {
                                                Session& session = *sessions_.at(id);
                                                session.progress = progress;
                                                if (session.ended()) {
                                                  queue_of(progress.phase).emplace(progress.deadline, id);
                                                } else {
                                                  session.lease = leases_.insert(leases_.end(), &session);
                                                  live_[id] = &session;
                                                  shares_.take(id, Stock::sessions, 1);
                                                }
                                              });
  leases_.sort(by_deadline);
  rows.for_each<ReplyKey, Result>(Table::replies, [this](ReplyKey key, Result result) {
    if (wire::is_large(result)) large_replies_changed_.insert(key.session);
    sessions_.at(key.session)->replies.emplace(key.number, std::move(result));
  });
}

void SessionTable::expect(const Entry& entry) const {
  const auto fetch = [this](const wire::Credentials& credentials) {
    const auto found = sessions_.find(credentials.id);
    if (found != sessions_.end()) prefetch(found->second.get(), kBusyBytes);
  };
  for (const Input& input : entry.inputs) {
    if (const auto* request = std::get_if<wire::Request>(&input.what)) fetch(request->session);
    if (const auto* ping = std::get_if<wire::Ping>(&input.what)) std::ranges::for_each(ping->sessions, fetch);
  }
}

Session* SessionTable::find(SessionId id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : found->second.get();
}

Session* SessionTable::find(const wire::Credentials& credentials) {
  Session* session = find(credentials.id);
  return session != nullptr && session->secret.accepts(credentials.secret) ? session : nullptr;
}

Session* SessionTable::find(const wire::Open& open) {
  const auto found = by_nonce_and_secret_.find({open.nonce, digest_of(open.secret)});
  return found == by_nonce_and_secret_.end() ? nullptr : found->second;
}

void SessionTable::begin_anew() {
  counters_.expiries = 0;
  await_date();
}

void SessionTable::await_date() {
  counters_.awaits_date = counters_.has_only_that_date = true;
  ledger_.put(Table::session_counters, OnlyRow{}, counters_);
}

void SessionTable::note_last_calls(Index entry) {
  LastCalls calls{counters_.last_id};
  for (const auto& [id, session] : sessions_) {
    const Session::Progress& progress = session->progress;
    if (progress.phase == Phase::closed && progress.used <= progress.confirmed + 1) continue;
    LastCalls::Line& line = calls.lines.emplace_back(LastCalls::Line{id, progress.used, progress.confirmed});
    for (const auto& [number, reply] : session->replies) {
      if (!reply.ok()) line.failed.push_back(number);
    }
  }
  std::ranges::sort(calls.lines, {}, &LastCalls::Line::session);
  ledger_.put(Table::last_calls, entry, calls);
  last_calls_.insert(entry);
  if (last_calls_.size() > kMostEpochs)
    ledger_.erase(Table::last_calls, last_calls_.extract(last_calls_.begin()).value());
}

bool SessionTable::is_of_lost_history(SessionId id) const {
  if (ledger_.format() < kFormat9) return false;
  return (counters_.awaits_date && id > counters_.last_id) ||
         std::ranges::any_of(counters_.skipped,
                             [id](const Skipped& ids) { return ids.after < id && id <= ids.through; });
}

void SessionTable::use_ids_through(SessionId id) {
  std::vector<Skipped>& skipped = counters_.skipped;
  if (ledger_.format() >= kFormat9 && id > counters_.last_id) skipped.push_back({counters_.last_id, id});
  if (skipped.size() > kMostEpochs) skipped.erase(skipped.begin());
  counters_.last_id = std::max(counters_.last_id, id);
  counters_.awaits_date = counters_.has_only_that_date = false;
  ledger_.put(Table::session_counters, OnlyRow{}, counters_);
}

Session& SessionTable::open(const wire::Open& open, ClusterTime now) {
  const Table table = ledger_.format() >= kFormat5 ? Table::identities : Table::plain_identities;
  const Session::Identity row{table == Table::identities ? digest_of(open.secret) : open.secret, open.nonce,
                              now, open.owner};
  LARCH_CHECK(!sessions_.contains(counters_.last_id + 1));
  Session& session = add(++counters_.last_id, row, table);
  session.progress.deadline = now + lease_length();
  session.progress.wants_reprieves = {open.wants_reprieves.value && ledger_.format() >= kFormat8};
  session.lease = leases_.insert(leases_.end(), &session);
  live_[session.id] = &session;
  shares_.take(session.id, Stock::sessions, 1);
  ledger_.put(Table::session_counters, OnlyRow{}, counters_);
  ledger_.insert(table, session.id, row);
  ledger_.insert(Table::progress, session.id, session.progress);
  return session;
}

void SessionTable::renew(Session& session, ClusterTime now) {
  LARCH_CHECK(session.progress.phase == Phase::open);
  Session::Progress& progress = change(session);
  progress.deadline = now + lease_length();
  progress.reprieves = {};
  progress.lengthened = {};
  leases_.splice(leases_.end(), leases_, session.lease);
}

bool SessionTable::reprieve(Session& session, bool has_locks, ClusterTime now) {
  const Session::Progress& progress = session.progress;
  LARCH_CHECK(!session.ended() && progress.deadline <= now);
  const uint8_t had = progress.reprieves.value;
  if (!progress.wants_reprieves.value || progress.phase != Phase::open || had >= options_.most_reprieves)
    return false;
  // A waiter may have been told that it has its lock, ahead of the log.
  if ((has_locks || progress.waiting) && !planted(Bug::reprieve_holder)) return false;
  renew(session, now);
  change(session).reprieves.value = had + 1;
  return true;
}

void SessionTable::begin_term(ClusterTime now) {
  if (planted(Bug::keep_short_leases)) return;
  const ClusterTime least =
      now + std::min(std::chrono::ceil<ClusterTime>(kLeaseFromNewLeader), lease_length());
  std::list<Session*> lengthened;
  auto next = leases_.begin();
  while (next != leases_.end() && (*next)->progress.deadline < least) {
    Session& session = **next++;
    if (session.progress.phase != Phase::open) continue;
    Session::Progress& progress = change(session);
    if (ledger_.format() >= kFormat9) progress.lengthened.value += least - progress.deadline;
    progress.deadline = least;
    lengthened.splice(lengthened.end(), leases_, session.lease);
  }
  leases_.splice(next, lengthened);
  LARCH_CHECK(std::is_sorted(leases_.begin(), leases_.end(), by_deadline));
}

void SessionTable::shorten_lease(Session& session, ClusterTime now) {
  if (session.progress.lengthened.value == ClusterTime{} || planted(Bug::lengthen_silent_lease)) return;
  Session::Progress& progress = change(session);
  // Sessions expire only as an entry begins, so no deadline may be moved into the past.
  const ClusterTime soonest = std::min(progress.deadline, now + ClusterTime{1});
  progress.deadline = std::max(progress.deadline - std::exchange(progress.lengthened.value, {}), soonest);
  const auto is_no_earlier = [&](const Session* other) { return !by_deadline(other, &session); };
  leases_.splice(std::ranges::find_if(leases_, is_no_earlier), leases_, session.lease);
}

void SessionTable::refuse_renewals(Session& session) {
  if (session.is_served()) change(session).phase = Phase::ending;
}

void SessionTable::cut_lease(Session& session, ClusterTime now) {
  LARCH_CHECK(!session.ended());
  refuse_renewals(session);
  change(session).lengthened = {};
  change(session).deadline = std::min(now + ClusterTime(1), leases_.front()->progress.deadline);
  leases_.splice(leases_.begin(), leases_, session.lease);
}

void SessionTable::end(Session& session, Phase how, ClusterTime now) {
  LARCH_CHECK(!session.ended());
  LARCH_CHECK(how == Phase::expired || how == Phase::closed);
  leases_.erase(session.lease);
  live_.erase(session.id);
  shares_.give_back(session.id, Stock::sessions, 1);
  Session::Progress& progress = change(session);
  progress.phase = how;
  progress.deadline = now + (how == Phase::expired ? options_.keep_expired : options_.keep_closed);
  progress.waiting.reset();
  queue_of(how).emplace(progress.deadline, session.id);
  if (how == Phase::expired) {
    ++counters_.expiries;
    ledger_.put(Table::session_counters, OnlyRow{}, counters_);
  }
}

std::vector<Session*> SessionTable::lapsed(ClusterTime now, ClusterTime elapsed) const {
  std::vector<Session*> sessions;
  for (Session* session : leases_) {
    if (session->progress.deadline > now) break;
    sessions.push_back(session);
  }
  // The list's order among equal deadlines is not stored, so it must decide nothing.
  const size_t earned = options_.expiries_per_millisecond * static_cast<size_t>(elapsed.count()) / 1000;
  const size_t most = std::min(options_.expiries_per_entry + earned, options_.most_expiries_per_entry);
  if (ledger_.format() >= kFormat4 && sessions.size() > most) {
    std::nth_element(sessions.begin(), sessions.begin() + static_cast<ptrdiff_t>(most), sessions.end(),
                     by_id);
    sessions.resize(most);
  }
  std::sort(sessions.begin(), sessions.end(), by_id);
  return sessions;
}

std::optional<ClusterTime> SessionTable::next_lapse() const {
  if (leases_.empty()) return std::nullopt;
  return leases_.front()->progress.deadline;
}

void SessionTable::forget_ended(ClusterTime now) {
  size_t left = ledger_.format() >= kFormat4 ? options_.sessions_forgotten_at_once : sessions_.size();
  for (EndedQueue* queue : {&expired_, &closed_}) {
    for (; left > 0 && !queue->empty() &&
           (queue->begin()->first <= now || queue->size() > options_.max_ended_sessions);
         --left) {
      forget(*sessions_.at(queue->begin()->second));
      queue->erase(queue->begin());
    }
  }
}

void SessionTable::store_reply(Session& session, const Result& result) {
  Session::Progress& progress = change(session);
  ++progress.used;
  progress.waiting.reset();
  // A client that sends this number has the replies from before its window, whatever it has confirmed.
  if (progress.used - progress.confirmed > wire::kRequestWindow) {
    confirm(session, progress.used - wire::kRequestWindow);
  }
  if (result == Result{}) return;
  if (wire::is_large(result)) large_replies_changed_.insert(session.id);
  LARCH_CHECK(session.replies.empty() || session.replies.rbegin()->first < progress.used);
  session.replies.emplace_hint(session.replies.end(), progress.used, result);
  ledger_.insert(Table::replies, ReplyKey{session.id, progress.used}, result);
}

Result SessionTable::stored_reply(const Session& session, RequestNumber number) {
  const auto found = session.replies.find(number);
  return found == session.replies.end() ? Result{} : found->second;
}

void SessionTable::confirm(Session& session, RequestNumber number) {
  number = std::min(number, session.progress.used);
  if (number <= session.progress.confirmed) return;
  change(session).confirmed = number;
  while (!session.replies.empty() && session.replies.begin()->first <= number) {
    if (wire::is_large(session.replies.begin()->second)) large_replies_changed_.insert(session.id);
    ledger_.erase(Table::replies, ReplyKey{session.id, session.replies.begin()->first});
    session.replies.erase(session.replies.begin());
  }
}

std::vector<LargeReplies> SessionTable::take_large_replies() {
  std::vector<LargeReplies> all;
  for (const SessionId id : std::exchange(large_replies_changed_, {})) {
    LargeReplies& large = all.emplace_back(LargeReplies{id});
    const Session* session = find(id);
    if (session == nullptr) continue;
    for (const auto& [number, result] : session->replies) {
      if (wire::is_large(result)) large = {id, number, large.bytes + result.nodes.packed.size()};
    }
    large.client = session->summary().client;
  }
  return all;
}

void SessionTable::set_waiting(Session& session, std::optional<Caller> caller) {
  change(session).waiting = caller;
}

void SessionTable::save() {
  for (Session* session : changed_) {
    session->progress_changed = false;
    ledger_.put(Table::progress, session->id, session->progress, session->place_in_ledger);
  }
  changed_.clear();
}

void SessionTable::adopt(Session& session, wire::CertificateHash certificate) {
  if (certificate == 0 || ledger_.format() < kFormat9 || session.identity.owner.certificate.value != 0)
    return;
  session.identity.owner.certificate = {certificate};
  shares_.charge_to(session.id, certificate);
  ledger_.put(session.identity_table, session.id, session.identity);
}

void SessionTable::set_label(Session& session, std::string_view label) {
  LARCH_CHECK(!session.ended());
  label = label.substr(0, wire::kMaxLabelBytes);
  if (ledger_.format() < kFormat8 || session.identity.owner.label.value == label) return;
  session.identity.owner.label.value = label;
  ledger_.put(session.identity_table, session.id, session.identity);
}

void SessionTable::check_invariants() const {
  LARCH_CHECK(sessions_.size() == leases_.size() + expired_.size() + closed_.size());
  LARCH_CHECK(sessions_.size() == by_nonce_and_secret_.size());
  LARCH_CHECK(std::is_sorted(leases_.begin(), leases_.end(), by_deadline));
  for (const auto& [id, owned] : sessions_) {
    const Session& session = *owned;
    const Session::Progress& progress = session.progress;
    LARCH_CHECK(id == session.id && id <= counters_.last_id);
    LARCH_CHECK(progress.confirmed <= progress.used);
    LARCH_CHECK(session.identity.owner.label.value.size() <= wire::kMaxLabelBytes);
    LARCH_CHECK(progress.used - progress.confirmed <= wire::kRequestWindow);
    LARCH_CHECK(!session.is_silent() || progress.wants_reprieves.value);
    LARCH_CHECK(progress.reprieves.value <= options_.most_reprieves);
    LARCH_CHECK(session.ended() ? !progress.waiting : *session.lease == &session);
    for (const auto& reply : session.replies) {
      LARCH_CHECK(progress.confirmed < reply.first && reply.first <= progress.used);
    }
  }
}

Session& SessionTable::add(SessionId id, Session::Identity identity, Table table) {
  Session& session = *(sessions_[id] = std::make_unique<Session>());
  session.id = id;
  identity.digest = digest_in(table, identity);
  session.secret = SecretCheck(identity.digest);
  session.identity_table = table;
  session.identity = std::move(identity);
  shares_.charge_to(id, session.identity.owner.certificate.value);
  by_nonce_and_secret_[{session.identity.nonce, session.identity.digest}] = &session;
  return session;
}

Session::Progress& SessionTable::change(Session& session) {
  if (!std::exchange(session.progress_changed, true)) {
    changed_.push_back(&session);
    ledger_.expect_put(session.place_in_ledger);
  }
  return session.progress;
}

void SessionTable::forget(Session& session) {
  const SessionId id = session.id;
  confirm(session, session.progress.used);
  LARCH_CHECK(session.ended() && session.replies.empty());
  ledger_.erase(session.identity_table, id);
  ledger_.erase(Table::progress, id);
  by_nonce_and_secret_.erase({session.identity.nonce, session.identity.digest});
  if (session.progress_changed)
    changed_.erase(std::find(changed_.rbegin(), changed_.rend(), &session).base() - 1);
  shares_.forget(id);
  sessions_.erase(id);
}

}  // namespace larch::state
