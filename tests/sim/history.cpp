#include "sim/history.h"

#include <algorithm>

#include "base/parts.h"
#include "server/applier.h"
#include "sim/describe.h"
#include "tree/transaction/reach.h"
#include "wire/escrow.h"

namespace larch::sim {
namespace {

// A batch with nothing in it stands for an unlock that the library has counted itself.
bool unlocks(const Command& command) {
  const auto* batch = std::get_if<Batch>(&command);
  if (batch == nullptr) return frees_locks(command);
  return batch->unlock_all || !batch->unlocks.empty() || batch->updates.empty();
}

constexpr const char* kOldParts = "parts before format 7, whose commits give no sums";

// Those of increments of stored values, by key. If it has very many, their keys are left out.
Nodes sums_of_parts(const Nodes& all, const std::vector<Update>& updates, const Nodes& told) {
  std::vector<NodeView> of_stored;
  for (const NodeView& sum : all) {
    const auto replaces = [&](const Update& each) {
      return !needs_old_value(each) && span_of(each).contains(sum.key);
    };
    if (std::ranges::none_of(updates, replaces)) of_stored.push_back(sum);
  }
  std::ranges::stable_sort(of_stored, {}, &NodeView::key);
  const bool has_keys = told.empty() || !(*told.begin()).key.empty();
  Nodes sums;
  for (const NodeView& sum : of_stored) sums.add({has_keys ? sum.key : "", true, sum.value});
  return sums;
}

bool is_live(const Diary& diary) {
  return diary.session != nullptr && diary.session->state() == SessionState::live;
}

bool any_overlap(const std::vector<Span>& some, const std::vector<Span>& others) {
  return std::ranges::any_of(some, [&](const Span& span) {
    return std::ranges::any_of(others, [&](const Span& other) { return other.overlaps(span); });
  });
}

std::vector<Span> spans_touched(const Command& command) {
  std::vector<Span> spans = spans_written(command);
  for_each_part<Condition>(command, [&](const Condition& condition) { spans.push_back(span_of(condition)); });
  if (const auto* commit = std::get_if<Commit>(&command)) {
    const ReadSpans::Unpacked reads = commit->reads.unpack();
    spans.insert(spans.end(), reads.keys.spans.begin(), reads.keys.spans.end());
  }
  return spans;
}

std::vector<Hold> holds_named_in(const Command& command) {
  std::vector<Hold> holds;
  for_each_part<Lock>(command, [&](const Lock& lock) {
    for (const Key& name : lock.names) holds.push_back({name, lock.mode});
  });
  return holds;
}

bool may_empty_what_is_read(const Command& writer, const Command& reader) {
  const auto* commit = std::get_if<Commit>(&reader);
  return commit != nullptr && std::ranges::any_of(updates_of(writer), [&](const Update& update) {
           return removes(update) && overlaps_any(commit->reads.unpack().occupied.spans, span_of(update));
         });
}

// The leader takes out the reads that it has checked, and the library the unlocks that it counts itself.
std::string identity_of(Command command) {
  if (auto* commit = std::get_if<Commit>(&command)) {
    commit->reads = {};
    commit->proof = {};
    commit->deadline = {};
    commit->still_busy = {};
    commit->busy_since = {};
    commit->keeps_turn = {};
    commit->forbidden = {};
    commit->covered_locks = {};
    commit->rights = {};
    commit->leaves_warnings = {};
    commit->locks = {};
  }
  return codec::encode(command);
}

// The library may put other steps in the place of an unlock, but must send all the rest, in order.
bool keeps_lock_steps(const Commit& asked, const Commit& logged) {
  auto next = logged.locks.begin();
  for (const LockStep& step : asked.locks) {
    if (std::holds_alternative<Unlock>(step)) continue;
    next = std::find_if(next, logged.locks.end(),
                        [&](const LockStep& each) { return codec::encode(each) == codec::encode(step); });
    if (next == logged.locks.end()) return false;
    ++next;
  }
  return true;
}

bool order_matters(const Command& earlier, const Command& later) {
  const std::vector<Hold> holds = holds_named_in(earlier);
  return (!updates_of(earlier).empty() && !updates_of(later).empty()) ||
         any_overlap(spans_written(earlier), spans_touched(later)) ||
         any_overlap(spans_touched(earlier), spans_written(later)) ||
         may_empty_what_is_read(earlier, later) || may_empty_what_is_read(later, earlier) ||
         std::ranges::find_first_of(holds, holds_named_in(later), conflict) != holds.end();
}

}  // namespace

History::History(Timeline& timeline, const state::Options& options, bool checks_tables)
    : timeline_(timeline),
      checks_tables_(checks_tables),
      machine_(store_, options),
      versions_{{std::make_shared<Model>()}} {
  machine_.record_changes([this](feed::Batch&& batch) { feed_.on_reference(batch); });
}

Diary& History::open_diary() {
  return diaries_.emplace_back(Diary{.number = static_cast<uint32_t>(diaries_.size())});
}

Diary* History::find(SessionId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void History::on_committed(const consensus::Entry& entry, Time proposed) {
  proposed_ = proposed;
  state::Entry decoded = server::contents_of(entry);
  const Term term_before = std::exchange(term_, entry.term);
  decoded.starts_term = term_before != entry.term;
  if (decoded.starts_term) {
    for (const Diary& diary : diaries_) grants_.on_new_term(diary);
    if (machine_.format() >= state::kFormat8) term_began_ = proposed;
  }
  queues_.begin_entry(/*is_in_order=*/!decoded.starts_term);
  note_inputs(decoded);
  places_.on_entry(entry.term, decoded);
  conflicts_.on_entry(entry.term, decoded);
  for (const state::Input& input : decoded.inputs) {
    const wire::Request* request = request_in(input);
    if (request != nullptr && std::holds_alternative<CommitPart>(request->command) &&
        machine_.format() < state::kFormat7)
      timeline_.tally(kOldParts);
  }
  machine_.apply(state::Entry(decoded), {entry.index});
  state::Outcome outcome = machine_.commit();
  check_fences_rise(outcome);
  if (decoded.starts_term) put_in_order_of_receipts(term_before, outcome.outgoing);
  if (checks_tables_ && !outcome.outgoing.empty()) machine_.check_invariants();

  places_.on_outcome(outcome, note_expiries(outcome));
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    if (const auto* reply = std::get_if<wire::Reply>(&outgoing.message)) {
      on_reply(*reply);
      places_.on_reply(*reply, versions_.size() - 1);
    }
    const auto* opened = std::get_if<wire::Opened>(&outgoing.message);
    if (opened != nullptr && opened->status == Status::ok) {
      by_id_[opened->session] = by_nonce_.at(opened->nonce);
      by_id_[opened->session]->renewed = proposed;
    }
  }
  for (const auto& [session, number] : outcome.queued) {
    const Diary& diary = *by_id_.at(session);
    waiting_[session] = number;
    if (grants_.is_next(diary, number) && diary.expired == Time::max())
      queues_.on_queued(diary, std::get<Lock>(diary.logged.at(number)));
  }
  feed_.compare(entry.index, latest());
  note_renewals(decoded, proposed);
  check_silences(decoded);
  run_checks();
}

void History::check_fences_rise(const state::Outcome& outcome) {
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
    const Diary* diary =
        reply != nullptr && state::uses_number(*reply) && reply->result.ok() ? find(reply->session) : nullptr;
    if (diary == nullptr || !std::holds_alternative<Lock>(diary->logged.at(reply->number))) continue;
    if (asks_for_berth(diary->logged.at(reply->number))) continue;
    if (reply->result.number <= std::exchange(highest_fence_, reply->result.number))
      timeline_.fail("the log's fencing numbers did not rise at {}", reply->result.number);
  }
}

void History::on_receipt(Term term, const wire::Receipt& receipt, const std::vector<ServerId>& keepers) {
  receipts_.try_emplace({term, receipt.session, receipt.number}, Receipt{++last_place_, keepers});
}

void History::on_deposits(ServerId keeper, const consensus::Deposits& deposits) {
  for (const consensus::Deposit& deposit : deposits.kept)
    deposits_.try_emplace({{deposits.last.escrow.term, deposit.session, deposit.number}, keeper},
                          ++last_place_);
}

void History::on_sent(const wire::Request& request, const std::string& agent) {
  Diary* diary = find(request.session.id);
  if (diary == nullptr) return;
  last_sender_ = request.session;
  diary->agents.insert(agent);
  diary->confirmed = std::max(diary->confirmed, request.confirmed);
  if (request.number <= diary->last_sent) return;
  diary->last_sent = request.number;
  diary->first_sent[request.number] = timeline_.now();
  diary->sent[request.number] = request.command;
  expect_refused_writes_again(*diary);
  if (std::holds_alternative<Lock>(request.command)) {
    ++diary->locks_sent;
    diary->last_lock_sent = request.number;
  }
  if (unlocks(request.command)) ++diary->unlocks_sent;
}

// A write whose caller never heard of its refusal must still come before all that is sent afterwards.
void History::expect_refused_writes_again(Diary& diary) {
  bool is_first = true;
  for (size_t i = 0; i < diary.writes.size(); ++i) {
    Diary::Write& write = diary.writes[i];
    if (is_first && write.lacks_part_for_good) write.no_room = {};  // It was denied, as its part was.
    if (!write.unknown || !write.no_room) continue;
    if (write.no_room < diary.last_not_refused)
      return timeline_.fail("session #{} went on without {}", diary.number, describe(write.command));
    timeline_.tally("writes that were refused unheard, and sent again");
    is_first = false;
    write.refused = false;
    write.no_room = {};
    diary.next_write = std::min(diary.next_write, i);
  }
}

// None, if the leader or a keeper gave none. Until the last, a call that began later may still get ahead.
std::optional<size_t> History::place_of_last_receipt(const Escrowed& request) const {
  const auto receipt = receipts_.find(request);
  if (receipt == receipts_.end()) return std::nullopt;
  size_t last = receipt->second.place;
  for (const ServerId keeper : receipt->second.keepers) {
    const auto deposit = deposits_.find({request, keeper});
    if (deposit == deposits_.end()) return std::nullopt;
    last = std::max(last, deposit->second);
  }
  return last;
}

// They apply in one entry, so only the feed shows the order that it lists them in. Writes keep that order,
// and so do replies of one session and calls that conflict, so the locks end up as the servers have them.
void History::put_in_order_of_receipts(Term term, std::vector<state::Outgoing>& recovered) {
  std::vector<std::pair<size_t, wire::Reply>> ranked;
  for (const state::Outgoing& outgoing : recovered) {
    if (!std::holds_alternative<wire::Reply>(outgoing.message))
      return timeline_.fail("the first entry of term {} did more than recover requests", term_.value);
    const auto& reply = std::get<wire::Reply>(outgoing.message);
    if (!state::uses_number(reply)) continue;
    const std::optional<size_t> told = place_of_last_receipt({term, reply.session, reply.number});
    timeline_.tally(told ? "requests recovered after a receipt" : "requests recovered without a receipt");
    ranked.emplace_back(told.value_or(last_place_ + 1), reply);
  }
  const auto command = [this](const wire::Reply& reply) {
    return by_id_.at(reply.session)->logged.at(reply.number);
  };
  for (auto later = ranked.rbegin(); later != ranked.rend(); ++later) {
    for (auto earlier = std::next(later); earlier != ranked.rend(); ++earlier) {
      const wire::Reply& reply = earlier->second;
      if (reply.session == later->second.session || order_matters(command(reply), command(later->second)))
        earlier->first = std::min(earlier->first, later->first);
    }
  }
  std::ranges::stable_sort(ranked, {}, [](const auto& pair) { return pair.first; });
  recovered.clear();
  for (auto& [rank, reply] : ranked) recovered.push_back({{}, std::move(reply)});
}

void History::note_inputs(const state::Entry& entry) {
  asked_now_.clear();
  for (const state::Input& input : entry.inputs) {
    if (const auto* fenced = std::get_if<state::Fenced>(&input.what)) grants_.on_fenced(fenced->fence.value);
    if (const auto* ruling = std::get_if<state::Ruling>(&input.what)) {
      constexpr std::array kNames{"rulings: deadlock", "rulings: excuse", "rulings: insist",
                                  "rulings: relent"};
      timeline_.tally(kNames.at(static_cast<size_t>(ruling->what)));
      if (const Diary* diary = find(ruling->wait.session)) queues_.on_excused(*diary);
    }
    if (std::holds_alternative<state::ReturnWaits>(input.what)) queues_.on_waits_returned();
    rights_.on_committed(input);
    if (const auto* ping = std::get_if<wire::Ping>(&input.what)) {
      for (const wire::Credentials& session : ping->silent.value) {
        if (Diary* diary = find(session.id)) diary->named_silent = proposed_;
        timeline_.tally("sessions that their agents named as silent");
      }
    }
    if (const auto* open = std::get_if<wire::Open>(&input.what)) {
      note_open(*open);
    } else if (const wire::Request* request = request_in(input)) {
      Diary* diary = find(request->session.id);
      if (diary == nullptr) continue;
      // A later copy of a commit may be refused, and be answered only as a repeat.
      const auto* commit = std::get_if<Commit>(&request->command);
      const bool is_in_conflict =
          commit != nullptr && commit->refusal && commit->refusal->cause != Refusal::Cause::too_slow;
      // That of a waiting call changes nothing, and a leader that fits it to an old format drops its berth.
      const auto wait = waiting_.find(request->session.id);
      const bool is_waiting = wait != waiting_.end() && wait->second == request->number;
      if ((!is_in_conflict && !is_waiting) || !diary->logged.contains(request->number))
        diary->logged[request->number] = request->command;
      asked_now_.push_back(diary);
    }
  }
}

// The library may open another session for a caller only in place of one that has ended and did nothing.
void History::note_open(const wire::Open& open) {
  if (by_nonce_.contains(open.nonce)) return;
  Diary& diary = diaries_.at(std::stoul(open.owner.user));
  const auto is_its = [&](const auto& entry) { return entry.second == &diary; };
  if (const auto earlier = std::ranges::find_if(by_id_, is_its); earlier != by_id_.end()) {
    if (!diary.lost_locks || diary.last_sent)
      timeline_.fail("session #{} was replaced, though it was alive or had been used", diary.number);
    std::ranges::find_if(by_nonce_, is_its)->second = earlier->second = &replaced_.emplace_back(diary);
    replaced_.back().session = nullptr;
    diary.expired = Time::max();
    diary.lost_locks = diary.ordered_to_end = false;
    grants_.on_replaced(diary);
  }
  by_nonce_[open.nonce] = &diary;
  diary.wants_reprieves = open.wants_reprieves.value;
}

void History::note_renewals(const state::Entry& entry, Time proposed) {
  for (const state::Input& input : entry.inputs) {
    if (const auto* order = std::get_if<state::EndSession>(&input.what)) {
      if (Diary* diary = find(order->session)) diary->ordered_to_end = true;
    } else if (const auto* ping = std::get_if<wire::Ping>(&input.what)) {
      for (const wire::Credentials& session : ping->sessions) {
        Diary* diary = find(session.id);
        if (diary != nullptr && !diary->ordered_to_end && diary->expired == Time::max())
          diary->renewed = proposed;
      }
    }
  }
}

// Only a session that asked for it, and holds nothing, outlasts its lease.
void History::check_silences(const state::Entry& entry) {
  constexpr Duration kSlack = 1s;  // An entry ends only so many.
  const Duration before = std::exchange(log_time_, log_time_ + entry.elapsed);
  if (entry.starts_term) log_time_of_term_ = log_time_;
  for (const state::Input& input : entry.inputs) {
    if (const auto* open = std::get_if<wire::Open>(&input.what)) by_nonce_.at(open->nonce)->heard = log_time_;
    const auto* ping = std::get_if<wire::Ping>(&input.what);
    if (ping != nullptr && !ping->silent.value.empty()) continue;
    for_each_part<wire::Credentials>(input, [this](const wire::Credentials& session) {
      if (Diary* diary = find(session.id)) diary->heard = log_time_;
    });
  }
  if (before / 1s == log_time_ / 1s || log_time_ < log_time_of_term_ + kLeaseFromNewLeader + kSlack) return;
  for (const state::OpenSession& open : machine_.open_sessions()) {
    const Diary* diary = find(open.id);
    if (diary == nullptr || log_time_ < diary->heard + kSessionLease + kSlack) continue;
    timeline_.tally("seconds that sessions lived on reprieves");
    if (!diary->wants_reprieves || grants_.holds_any(*diary))
      timeline_.fail("session #{} outlived its lease, and had no right to", diary->number);
  }
}

// They come before the entry's inputs. Returns every session that has ended, but for those that closed well.
std::vector<SessionId> History::note_expiries(const state::Outcome& outcome) {
  std::vector<SessionId> expired;
  for (const SessionId id : outcome.ended) {
    Diary& diary = *by_id_.at(id);
    queues_.on_gone(diary);
    const auto closes = [&](const state::Outgoing& outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      return reply != nullptr && reply->session == id && state::uses_number(*reply) &&
             std::holds_alternative<CloseSession>(diary.logged.at(reply->number));
    };
    const auto close = std::ranges::find_if(outcome.outgoing, closes);
    if (close == outcome.outgoing.end()) on_ended(diary);
    if (close == outcome.outgoing.end() || !std::get<wire::Reply>(close->message).result.ok())
      expired.push_back(id);
  }
  return expired;
}

void History::on_reply(const wire::Reply& reply) {
  Diary* diary = find(reply.session);
  if (reply.repeat) timeline_.tally("repeats answered from stored replies");
  if (const auto wait = waiting_.find(reply.session); wait != waiting_.end() && wait->second == reply.number)
    waiting_.erase(wait);
  if (diary == nullptr || !state::uses_number(reply)) return;
  if (diary->expired != Time::max())
    timeline_.fail("{} applied after its session expired", describe(diary->logged.at(reply.number)));
  if (const auto sent = diary->sent.find(reply.number);
      sent != diary->sent.end() && std::holds_alternative<CommitPart>(sent->second))
    return on_part(*diary, reply, sent->second);
  if (reply.result.status != Status::unavailable)
    queues_.on_outcome(*diary, diary->logged.at(reply.number), reply.result, grants_.holds_of(*diary));
  if (reply.result.status == Status::denied) return on_denied(*diary, reply);
  if (reply.result.status == Status::unavailable) return on_no_room(*diary, reply);
  const Command& command = diary->logged.at(reply.number);
  if (reply.result.ok() || !std::holds_alternative<Lock>(command)) diary->last_not_refused = reply.number;
  const auto* commit = std::get_if<Commit>(&command);
  if (reply.result.status == Status::conflict || (commit != nullptr && commit->refusal)) {
    on_conflict(*diary, reply);
  } else if (writes_tree(command)) {
    take_effect(*diary, reply, command);
  }
  if (unlocks(command) && reply.result.ok()) ++diary->unlocks_applied;
  grants_.on_outcome(*diary, reply.number, reply.result, versions_.size() - 1);
  if (const auto* batch = std::get_if<Batch>(&command)) on_batch(*diary, reply, *batch);
  if (std::holds_alternative<Lock>(command) && reply.result.ok() &&
      std::ranges::count(asked_now_, diary) == 0)
    timeline_.tally("locks handed over");
  if (std::holds_alternative<OpenView>(command)) views_[{reply.result.number}] = versions_.size() - 1;
}

// If its caller is told anything else, end_write() finds that it never applied.
// A part changes nothing, and may come any number of times. Its commit is the write, with all the updates.
void History::on_part(Diary& diary, const wire::Reply& reply, const Command& part) {
  const Status status = reply.result.status;
  if (status == Status::ok) {
    rights_.check_applied(diary, reply.number, part);
  } else if (status == Status::denied) {
    rights_.check_denied(diary, part);
  } else if (status != Status::unavailable) {
    timeline_.fail("{} of session #{} got {}", describe(part), diary.number, describe(reply.result));
  }
  if (std::get<CommitPart>(part).position == 0) diary.lacks_part_for_good = false;
  diary.lacks_part_for_good |= status == Status::denied;
  diary.logged[reply.number] = part;
  grants_.on_outcome(diary, reply.number, reply.result, versions_.size() - 1);
}

void History::on_no_room(Diary& diary, const wire::Reply& reply) {
  diary.logged[reply.number] = Atomic{};
  grants_.on_outcome(diary, reply.number, reply.result, versions_.size() - 1);
  timeline_.tally("writes refused for want of disk space");
  while (diary.writes.at(diary.next_write).refused) ++diary.next_write;
  Diary::Write& write = diary.writes[diary.next_write++];
  write.refused = true;
  write.no_room = reply.number;
  const auto* commit = std::get_if<Commit>(&write.command);
  write.lacks_part_for_good = commit != nullptr && commit->parts > 0 && diary.lacks_part_for_good;
  ++write.refusals;
}

void History::on_denied(Diary& diary, const wire::Reply& reply) {
  const Command& command = diary.sent.at(reply.number);
  rights_.check_denied(diary, command);
  diary.last_not_refused = reply.number;
  grants_.on_outcome(diary, reply.number, reply.result, versions_.size() - 1);
  if (const auto* batch = std::get_if<Batch>(&command)) {
    timeline_.tally("batches denied");
    diary.doomed = true;
    return on_batch(diary, reply, *batch);
  }
  if (!writes_tree(command)) return;
  while (diary.writes.at(diary.next_write).refused) ++diary.next_write;
  diary.writes[diary.next_write++].refused = true;
}

// A transaction with a rival may be refused, and so may conditions that are slow to test, so long as that
// changes nothing and its caller is told so.
void History::on_conflict(Diary& diary, const wire::Reply& reply) {
  timeline_.tally("transactions in conflict");
  while (diary.writes.at(diary.next_write).refused) ++diary.next_write;
  Diary::Write& write = diary.writes[diary.next_write++];
  if (reply.result.status == Status::conflict ? !std::holds_alternative<Commit>(write.command)
                                              : conditions_in(write.command) == 0)
    return timeline_.fail("{} was answered {}", describe(write.command), describe(reply.result));
  if (reply.result.status == Status::conflict) conflicts_.on_conflict(diary, write, reply, latest());
  write.refused = true;
}

Result History::apply_transaction(const Diary& diary, const Diary::Write& write, Model& tree) {
  const auto& commit = std::get<Commit>(write.command);
  for (const auto& [read, answer] : write.attempt.observed) {
    if (answers(versions_.size() - 1, read, answer)) continue;
    timeline_.fail("not serial: session #{} committed, though {} no longer gives {}", diary.number,
                   describe(read), describe(answer));
  }
  for (const Hold& hold : holds_named_in(write.command)) {
    if (grants_.is_held_by_another(diary, hold))
      timeline_.fail("not serial: session #{} committed under another's lock", diary.number);
  }
  timeline_.tally(commit.parts > 0 ? "transactions committed in parts" : "transactions committed");
  Result result = sim::apply(tree, Atomic{commit.conditions, write.attempt.updates});
  if (!write.attempt.calls.empty()) replay_run(diary, commit, write.attempt, tree);
  return result;
}

// Its program must have been told just what it would have been if it had made its calls alone, here.
void History::replay_run(const Diary& diary, const Commit& commit, const Attempt& attempt,
                         const Model& after) {
  timeline_.tally(commit.is_of_run ? "runs committed" : "awaited transactions of M committed");
  Replay replay(latest());
  std::vector<Hold> locked;
  std::vector<const Observation*> guesses;
  for (const auto& call : attempt.calls) {
    if (const auto* seen = std::get_if<Observation>(&call);
        seen != nullptr && seen->answer.provenance.is_guess)
      guesses.push_back(seen);
    if (!replay.bears_out(call)) {
      timeline_.fail("not serial: a run of session #{} committed, though it {}", diary.number,
                     describe(call));
    } else if (const auto* reading = std::get_if<Reading>(&call)) {
      for (const Hold& hold : locked) grants_.check_clock(diary, hold, *reading);
      for (const Observation* guess : guesses) check_guess(diary, *guess, *reading);
    } else if (const auto* lock = std::get_if<Lock>(std::get_if<Command>(&call))) {
      grants_.check_assumed(diary, *lock, !commit.locks.empty() && !commit.leaves_warnings.value);
      for (const Key& name : lock->names) locked.push_back({name, lock->mode});
    }
  }
  if (commit.is_of_run) grants_.on_run(diary, attempt);
  if (replay.tree() != after)
    timeline_.fail("a run of session #{} wrote otherwise than its program", diary.number);
}

// The program had that value when it read the clock, so nobody who asked later may have got an older one.
void History::check_guess(const Diary& diary, const Observation& guess, const Reading& reading) const {
  const auto* get = std::get_if<Get>(&guess.read);
  const auto last = get != nullptr ? last_gets_.find(get->key) : last_gets_.end();
  if (last == last_gets_.end()) return;
  timeline_.tally("readings of the clock after guesses");
  const auto& [began, answer] = last->second;
  if (began > reading.until && answer.value != guess.answer.value) {
    timeline_.fail("told too soon: session #{} had {} of {}, and {} us later another read {}", diary.number,
                   describe(guess.answer), describe(guess.read), (began - reading.when) / 1us,
                   describe(answer));
  }
}

void History::on_batch(Diary& diary, const wire::Reply& reply, const Batch& batch) {
  if (!reply.result.ok()) {
    timeline_.tally("batches that failed");
    if (!diary.doomed)
      timeline_.fail("a batch of session #{} failed: {}", diary.number, describe(reply.result));
    diary.expired = timeline_.now();
    return grants_.on_expired(diary);
  }
  if (batch.updates.size() > 1) timeline_.tally("batches of several writes");
  if (!batch.locks.empty()) timeline_.tally("covered locks that outlived their cover");
  for (const Update& update : batch.updates) take_effect(diary, reply, update);
}

void History::take_effect(Diary& diary, const wire::Reply& reply, const Command& command) {
  const RequestNumber number = reply.number;
  while (diary.next_write < diary.writes.size() && diary.writes[diary.next_write].refused) ++diary.next_write;
  if (diary.next_write == diary.writes.size() ||
      identity_of(diary.writes[diary.next_write].command) != identity_of(command)) {
    return timeline_.fail("{} of session #{} applied twice, out of order, or though refused",
                          describe(command), diary.number);
  }
  rights_.check_applied(diary, number, command);
  Diary::Write& write = diary.writes[diary.next_write++];
  if (write.outrun_after && number > *write.outrun_after)
    timeline_.fail("{} of session #{} applied after its lock had passed on", describe(command), diary.number);
  if (write.outrun_after) timeline_.tally("told writes that committed after their lock had passed on");
  if (std::ranges::any_of(write.attempt.guards,
                          [&](const Hold& hold) { return grants_.is_held_by_another(diary, hold); }))
    timeline_.fail("{} of session #{} applied while another had its lock", describe(command), diary.number);
  const LogPoint place = conflicts_.first_place_of(reply.session, number);
  const auto logged = logged_at_.lower_bound(place);
  write.logged = logged != logged_at_.end() && logged->first.term == place.term
                     ? std::min(logged->second, proposed_)
                     : proposed_;
  auto tree = std::make_shared<Model>(latest());
  const auto* commit = std::get_if<Commit>(&command);
  if (commit != nullptr && !keeps_lock_steps(std::get<Commit>(write.command), *commit))
    timeline_.fail("a commit of session #{} lost a lock step on its way to the log", diary.number);
  if (commit != nullptr && !commit->reads.empty()) timeline_.tally("transactions tested by their proofs");
  write.effect = commit != nullptr ? apply_transaction(diary, write, *tree) : apply(*tree, command);
  write.version = versions_.size();
  conflicts_.on_write(reply.session, number, write, latest(), *tree);
  versions_.push_back({std::move(tree), std::max(write.began, versions_.back().began)});
  if (timeline_.tracing()) timeline_.trace("version {} is {}", write.version, describe(command));
}

void History::on_ended(Diary& diary) {
  timeline_.trace("session #{} expires", diary.number);
  diary.lost_locks = true;
  const bool had_failed = diary.expired != Time::max();
  if (!had_failed) {
    timeline_.tally("sessions expired");
    diary.expired = timeline_.now();
    diary.expired_in_use = diary.session != nullptr;
    grants_.on_expired(diary);
  }
  if (had_failed && std::holds_alternative<CloseSession>(diary.logged.rbegin()->second)) {
    timeline_.tally("sessions closed after a failed batch");
  } else if (timeline_.now() < diary.renewed + kSessionLease) {
    timeline_.fail("session #{} expired {} ms after its renewal", diary.number,
                   (timeline_.now() - diary.renewed) / 1ms);
  } else if (!had_failed && !diary.ordered_to_end && term_began_ && timeline_.now() < *term_began_ + 5s &&
             diary.named_silent < diary.renewed) {
    timeline_.fail("session #{} expired {} ms after its term began", diary.number,
                   (timeline_.now() - *term_began_) / 1ms);
  }
  if (is_live(diary)) check_live(diary);
}

void History::observe(Diary& diary, Version version) {
  diary.seen = std::max(diary.seen, version);
  floor_ = std::max(floor_, version);
}

bool History::answers(Version version, const Read& read, const Result& result) const {
  MapReader tree(*versions_[version].tree);
  return evaluate(tree, read) == result;
}

void History::end_read(Diary& diary, const Start& start, const Read& read, const Result& result) {
  if (!result.ok()) return;
  // That asks about the leader's memory, so it may always say that it isn't sure.
  if (const auto* claim = std::get_if<Claim>(&read); claim != nullptr && !claim->unwritten.empty()) {
    if (result.flag) conflicts_.on_unwritten(diary, start.time, *claim);
    return;
  }
  timeline_.tally("reads checked");
  if (start.time > diary.expired) timeline_.fail("session #{} read after it had expired", diary.number);
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) {
    if (!answers(views_.at(page->view), read, result)) timeline_.fail("a view changed: {}", describe(read));
    return;
  }
  conflicts_.on_read(diary, start.moment, {read, result});
  end_reads(diary, start, {{read, result}});
}

void History::end_unleased_read(const Diary& diary, const Start& start, const Observation& observed) {
  timeline_.tally("reads that took no lease");
  if (start.time > diary.expired) timeline_.fail("session #{} read after it had expired", diary.number);
  conflicts_.on_read(diary, 0, observed);
  const auto complaint = [=, &diary] {
    return fmt::format("wrong read: session #{} asked {} and got {}, which was never so", diary.number,
                       describe(observed.read), describe(observed.answer));
  };
  const auto settle = [=, this, ended = moment()] {
    const auto is_true = [&](Version version) { return answers(version, observed.read, observed.answer); };
    for (Version above = floor_ + 1; above > 0; --above) {
      if (is_true(above - 1)) return true;
    }
    Version version = floor_ + 1;
    for (; version < versions_.size() && versions_[version].began <= ended; ++version) {
      if (!is_true(version)) continue;
      floor_ = version;
      return true;
    }
    if (version == versions_.size() && has_unapplied_small_write(ended)) return false;
    timeline_.fail("{}", complaint());
    return true;
  };
  add_check({settle, complaint});
}

void History::end_reads(Diary& diary, const Start& start, const std::vector<Observation>& observed) {
  if (observed.empty()) return;
  const auto least = [this, &diary, start] { return std::max(floors_.at(start.moment), diary.seen); };
  const auto complaint = [=, this, &diary] {
    MapReader tree(*versions_[least()].tree);
    const auto& [read, result] = observed.front();
    return fmt::format("stale or wrong read: session #{} asked {} and got {}, but version {} has {}",
                       diary.number, describe(read), describe(result), least(),
                       describe(evaluate(tree, read)));
  };
  const auto settle = [=, this, &diary, ended = moment()] {
    Version version = least();
    for (; version < versions_.size() && versions_[version].began <= ended; ++version) {
      const auto is_true = [&](const Observation& each) { return answers(version, each.read, each.answer); };
      if (!std::ranges::all_of(observed, is_true)) continue;
      floor_ = std::max(floor_, version);
      if (const auto* get = std::get_if<Get>(&observed.front().read);
          get && start.time > last_gets_[get->key].first)
        last_gets_[get->key] = {start.time, observed.front().answer};
      if (!start.jumps_queue) observe(diary, version);
      return true;
    }
    if (version == versions_.size() && has_unapplied_small_write(ended)) return false;
    timeline_.fail("{}", complaint());
    return true;
  };
  add_check({settle, complaint});
}

bool History::has_unapplied_small_write(Moment began_by) const {
  return std::ranges::any_of(diaries_, [&](const Diary& diary) {
    return diary.expired == Time::max() &&
           std::any_of(diary.writes.begin() + static_cast<ptrdiff_t>(diary.next_write), diary.writes.end(),
                       [&](const Diary::Write& write) {
                         return !write.refused && write.began <= began_by && wire::fits_escrow(write.command);
                       });
  });
}

Version History::seen_before(Time time) const {
  return floors_.at(
      std::min<size_t>(std::ranges::lower_bound(ends_, time) - ends_.begin(), floors_.size() - 1));
}

bool History::may_exist_by(Version version, Time time) const {
  return versions_.at(version).began <=
         static_cast<Moment>(std::ranges::upper_bound(ends_, time) - ends_.begin());
}

void History::add_check(Check check) {
  if (ignores_answers_) return;
  ends_.push_back(timeline_.now());
  unchecked_.push_back(std::move(check));
  if (unchecked_.size() == 1) run_checks();
}

void History::run_checks() {
  for (; !unchecked_.empty() && unchecked_.front().settle(); unchecked_.pop_front())
    floors_.push_back(floor_);
}

size_t History::begin_write(Diary& diary, const Command& command) const {
  diary.writes.push_back({command, moment()});
  return diary.writes.size() - 1;
}

void History::end_write(Diary& diary, size_t write, const Result& answer) {
  if (ignores_answers_) return;
  Diary::Write& call = diary.writes[write];
  call.unknown = answer.status == Status::outcome_unknown;
  if (call.unknown) return timeline_.tally("outcomes unknown");
  timeline_.tally("writes checked");
  call.told = timeline_.now();
  conflicts_.on_answer(call, moment());
  call.refused = !answer.ok() && answer.status != Status::condition_failed;
  if (call.refused && !call.effect) return;
  const auto complaint = [&diary, &call, answer] {
    return fmt::format("wrong reply: session #{} asked {} and got {}, but the model says {}", diary.number,
                       describe(call.command), describe(answer),
                       call.effect ? describe(*call.effect) : "that it never applied");
  };
  if (!call.effect && !wire::fits_escrow(call.command)) return timeline_.fail("{}", complaint());
  if (!call.effect) timeline_.tally("writes told before their commit");
  if (!call.effect && wire::needs_preview(call.command))
    timeline_.tally("sums and conditions told before their commit");
  if (!call.effect && std::holds_alternative<Commit>(call.command))
    timeline_.tally("transactions told before their commit");
  Result told = answer;
  if (std::holds_alternative<Commit>(call.command)) told.number = 0;  // The model has no fencing numbers.
  const auto settle = [=, this, &diary, &call, ended = moment()] {
    if (!call.effect) return false;
    Result expected = *call.effect;
    if (const auto* commit = std::get_if<Commit>(&call.command); commit != nullptr && commit->parts > 0) {
      expected.nodes = sums_of_parts(expected.nodes, call.attempt.updates, told.nodes);
      if (told.nodes.empty() && timeline_.tallies().contains(kOldParts)) expected.nodes = {};
      if (!expected.nodes.empty()) timeline_.tally("sums of commits in parts checked");
    }
    if (expected.status != told.status || (told.ok() && expected != told)) timeline_.fail("{}", complaint());
    if (call.version <= std::max(diary.seen, floors_.at(call.began)))
      timeline_.fail("{} overtook an earlier call", describe(call.command));
    if (versions_[call.version].began > ended)
      timeline_.fail("{} was overtaken by a later call", describe(call.command));
    observe(diary, call.version);
    return true;
  };
  add_check({settle, complaint});
}

void History::begin_unlock(Diary& diary, const Command& command) {
  if (const auto* unlock = std::get_if<Unlock>(&command)) {
    for (const Key& name : unlock->names) {
      const auto kept = std::ranges::find(diary.kept, Hold{name, unlock->mode});
      if (kept != diary.kept.end()) diary.kept.erase(kept);
    }
  } else {
    diary.kept.clear();
  }
  diary.holds.clear();
  diary.unlocks.push_back(diary.writes.size());
}

void History::end_unlock(Diary& diary) {
  // One that was covered was never sent, and deferred ones may have travelled together.
  diary.unlocks_told = std::min(diary.unlocks_told + 1, diary.unlocks_sent);
  add_check({[&diary, told = diary.unlocks_told] { return diary.unlocks_applied >= told; },
             [&diary] {
               return fmt::format("session #{} was told of an unlock, but it never applied", diary.number);
             }});
}

void History::on_granted(Diary& diary, const GrantWatch::Start& start, const Lock& lock,
                         const Result& result) {
  if (ignores_answers_) return;
  timeline_.tally("locks granted");
  add_check({[this, &diary, floor = grants_.on_told(diary, start, lock, result)] {
               const std::optional<Version> version = grants_.version_of(floor);
               if (version) observe(diary, *version);
               return version.has_value();
             },
             [&diary] {
               return fmt::format("session #{} got a lock behind a told write, but it never applied",
                                  diary.number);
             }});
  diary.fences.insert(result.number);
  believe(diary, start, lock);
}

void History::on_covered(Diary& diary, const GrantWatch::Start& start, const Lock& lock,
                         const Result& result) {
  if (ignores_answers_) return;
  timeline_.tally("covered locks");
  if (!diary.fences.contains(result.number))
    timeline_.fail("session #{} made up the fencing number {}", diary.number, result.number);
  if (!is_live(diary)) timeline_.fail("session #{} granted itself a lock while in doubt", diary.number);
  believe(diary, start, lock);
}

void History::on_kept(Diary& diary, const GrantWatch::Start& start, const std::vector<Lock>& locks,
                      const Result& result) {
  if (locks.empty()) return;
  timeline_.tally("commits that kept locks");
  diary.fences.insert(result.number);
  for (const Lock& lock : locks) believe(diary, start, lock);
}

void History::believe(Diary& diary, const GrantWatch::Start& start, const Lock& lock) {
  // With an unlock already on its way, the caller can't count on the lock.
  if (start.unlocks == diary.unlocks.size()) {
    for (const Key& name : lock.names) {
      diary.holds.push_back({name, lock.mode});
      diary.kept.push_back({name, lock.mode});
    }
  }
  if (is_live(diary)) check_live(diary);
}

void History::check_live(const Diary& diary) {
  if (diary.lost_locks) timeline_.fail("session #{} thinks itself live after expiry", diary.number);
  if (diary.kept.empty()) return;
  for (const Diary& other : diaries_) {
    if (&other == &diary) continue;
    if (std::ranges::find_first_of(diary.kept, other.kept, conflict) != diary.kept.end() && is_live(other))
      timeline_.fail("sessions #{} and #{} hold conflicting locks", diary.number, other.number);
  }
}

}  // namespace larch::sim
