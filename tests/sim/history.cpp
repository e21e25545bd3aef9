#include "sim/history.h"

#include <algorithm>

#include "sim/describe.h"

namespace larch::sim {
namespace {

const wire::Request* request_in(const state::Input& input) {
  const auto* handover = std::get_if<state::Handover>(&input.what);
  return handover != nullptr ? &handover->unlock : std::get_if<wire::Request>(&input.what);
}

bool is_live(const Diary& diary) {
  return diary.session != nullptr && diary.session->state() == SessionState::live;
}

// False for refusals and repeats.
bool uses_number(const wire::Reply& reply) {
  const Status status = reply.result.status;
  return !reply.repeat && status != Status::retry && status != Status::expired &&
         status != Status::unknown_session;
}

}  // namespace

History::History(Timeline& timeline, const state::Options& options, bool checks_tables)
    : timeline_(timeline),
      checks_tables_(checks_tables),
      machine_(store_, options),
      versions_{std::make_shared<Model>()} {}

Diary& History::open_diary() {
  return diaries_.emplace_back(Diary{.number = static_cast<uint32_t>(diaries_.size())});
}

Diary* History::find(SessionId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void History::on_committed(const consensus::Entry& entry, Time proposed) {
  auto decoded = entry.payload.empty() ? state::Entry{} : codec::decode<state::Entry>(entry.payload.view());
  decoded.starts_term = std::exchange(term_, entry.term) != entry.term;
  if (decoded.starts_term) {
    for (const Diary& diary : diaries_) grants_.on_new_term(diary);
  }
  note_inputs(decoded);
  machine_.apply(state::Entry(decoded), {entry.index});
  const state::Outcome outcome = machine_.commit();
  if (checks_tables_ && !outcome.outgoing.empty()) machine_.check_invariants();

  note_expiries(outcome);
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    if (const auto* reply = std::get_if<wire::Reply>(&outgoing.message)) on_reply(*reply);
    const auto* opened = std::get_if<wire::Opened>(&outgoing.message);
    if (opened != nullptr && opened->status == Status::ok) {
      by_id_[opened->session] = by_nonce_.at(opened->nonce);
      by_id_[opened->session]->renewed = proposed;
    }
  }
  note_renewals(decoded, proposed);
}

void History::note_inputs(const state::Entry& entry) {
  asked_now_.clear();
  for (const state::Input& input : entry.inputs) {
    if (const auto* handover = std::get_if<state::Handover>(&input.what))
      grants_.on_handover(handover->fence);
    if (const auto* open = std::get_if<wire::Open>(&input.what)) {
      by_nonce_[open->nonce] = &diaries_.at(std::stoul(open->owner.user));
    } else if (const wire::Request* request = request_in(input)) {
      Diary* diary = find(request->session.id);
      if (diary == nullptr) continue;
      diary->logged[request->number] = request->command;
      asked_now_.push_back(diary);
    }
  }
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

// They come before the entry's inputs.
void History::note_expiries(const state::Outcome& outcome) {
  for (const SessionId id : outcome.ended) {
    Diary& diary = *by_id_.at(id);
    const auto closes = [&](const state::Outgoing& outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      return reply != nullptr && reply->session == id && uses_number(*reply) &&
             std::holds_alternative<CloseSession>(diary.logged.at(reply->number));
    };
    if (std::ranges::none_of(outcome.outgoing, closes)) on_ended(diary);
  }
}

void History::on_reply(const wire::Reply& reply) {
  Diary* diary = find(reply.session);
  if (reply.repeat) timeline_.tally("repeats answered from stored replies");
  if (diary == nullptr || !uses_number(reply)) return;
  const Command& command = diary->logged.at(reply.number);
  if (diary->expired != Time::max())
    timeline_.fail("{} applied after its session expired", describe(command));
  if (writes_tree(command)) take_effect(*diary, command);
  grants_.on_outcome(*diary, reply.number, reply.result, versions_.size() - 1);
  if (std::holds_alternative<Lock>(command) && reply.result.ok() &&
      std::ranges::count(asked_now_, diary) == 0)
    timeline_.tally("locks handed over");
  if (std::holds_alternative<OpenView>(command)) views_[{reply.result.number}] = versions_.size() - 1;
}

void History::take_effect(Diary& diary, const Command& command) {
  while (diary.next_write < diary.writes.size() && diary.writes[diary.next_write].refused) ++diary.next_write;
  if (diary.next_write == diary.writes.size() ||
      codec::encode(diary.writes[diary.next_write].command) != codec::encode(command)) {
    return timeline_.fail("{} of session #{} applied twice, out of order, or though refused",
                          describe(command), diary.number);
  }
  if (diary.next_write < diary.outrun)
    timeline_.fail("{} of session #{} applied after its lock had passed on", describe(command), diary.number);
  Diary::Write& write = diary.writes[diary.next_write++];
  auto tree = std::make_shared<Model>(latest());
  write.effect = apply(*tree, command);
  write.version = versions_.size();
  versions_.push_back(std::move(tree));
  if (timeline_.tracing()) timeline_.trace("version {} is {}", write.version, describe(command));
}

void History::on_ended(Diary& diary) {
  timeline_.tally("sessions expired");
  timeline_.trace("session #{} expires", diary.number);
  diary.expired = timeline_.now();
  diary.expired_in_use = diary.session != nullptr;
  grants_.on_expired(diary);
  if (diary.expired < diary.renewed + kSessionLease) {
    timeline_.fail("session #{} expired {} ms after its renewal", diary.number,
                   (diary.expired - diary.renewed) / 1ms);
  }
  if (is_live(diary)) check_live(diary);
}

void History::observe(Diary& diary, Version version) {
  diary.seen = std::max(diary.seen, version);
  floor_ = std::max(floor_, version);
}

bool History::answers(Version version, const Read& read, const Result& result) const {
  MapReader tree(*versions_[version]);
  return evaluate(tree, read) == result;
}

void History::end_read(Diary& diary, const Start& start, const Read& read, const Result& result) {
  if (!result.ok()) return;
  timeline_.tally("reads checked");
  if (start.time > diary.expired) timeline_.fail("session #{} read after it had expired", diary.number);
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) {
    if (!answers(views_.at(page->view), read, result)) timeline_.fail("a view changed: {}", describe(read));
    return;
  }
  const Version least = std::max(start.floor, diary.seen);
  for (Version version = least; version < versions_.size(); ++version) {
    if (answers(version, read, result)) return observe(diary, version);
  }
  MapReader tree(*versions_[least]);
  timeline_.fail("stale or wrong read: session #{} asked {} and got {}, but version {} has {}", diary.number,
                 describe(read), describe(result), least, describe(evaluate(tree, read)));
}

size_t History::begin_write(Diary& diary, const Command& command) {
  diary.writes.push_back({command});
  return diary.writes.size() - 1;
}

void History::end_write(Diary& diary, size_t write, const Result& result) {
  Diary::Write& call = diary.writes[write];
  if (result.status == Status::outcome_unknown) return timeline_.tally("outcomes unknown");
  timeline_.tally("writes checked");
  call.refused = !result.ok() && result.status != Status::condition_failed;
  if (call.refused && !call.effect) return;
  if (!call.effect || call.effect->status != result.status || (result.ok() && *call.effect != result)) {
    return timeline_.fail("wrong reply: session #{} asked {} and got {}, but the model says {}", diary.number,
                          describe(call.command), describe(result),
                          call.effect ? describe(*call.effect) : "that it never applied");
  }
  if (call.version <= diary.seen) timeline_.fail("{} overtook an earlier read", describe(call.command));
  observe(diary, call.version);
}

void History::begin_unlock(Diary& diary) {
  diary.holds.clear();
  diary.unlocks.push_back(diary.writes.size());
}

void History::on_granted(Diary& diary, const GrantWatch::Start& start, const Lock& lock,
                         const Result& result) {
  timeline_.tally("locks granted");
  observe(diary, grants_.on_told(diary, start, lock, result));
  // With an unlock already on its way, the caller can't count on the lock.
  if (start.unlocks == diary.unlocks.size()) {
    for (const Key& name : lock.names) diary.holds.push_back({name, lock.mode});
  }
  if (is_live(diary)) check_live(diary);
}

void History::check_live(const Diary& diary) {
  if (diary.expired != Time::max())
    timeline_.fail("session #{} thinks itself live after expiry", diary.number);
  if (diary.holds.empty()) return;
  for (const Diary& other : diaries_) {
    if (&other == &diary) continue;
    if (std::ranges::find_first_of(diary.holds, other.holds, conflict) != diary.holds.end() &&
        is_live(other)) {
      timeline_.fail("sessions #{} and #{} hold conflicting locks", diary.number, other.number);
    }
  }
}

}  // namespace larch::sim
