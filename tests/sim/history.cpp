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

bool conflict(const Diary::Hold& left, const Diary::Hold& right) {
  return (left.mode == LockMode::exclusive || right.mode == LockMode::exclusive) &&
         (left.name.contains(right.name) || right.name.contains(left.name));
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
  note_inputs(decoded);
  machine_.apply(state::Entry(decoded), {entry.index});
  const state::Outcome outcome = machine_.commit();
  if (checks_tables_ && !outcome.outgoing.empty()) machine_.check_invariants();

  closed_now_.clear();
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    if (const auto* reply = std::get_if<wire::Reply>(&outgoing.message)) on_reply(*reply);
    const auto* opened = std::get_if<wire::Opened>(&outgoing.message);
    if (opened != nullptr && opened->status == Status::ok) {
      by_id_[opened->session] = by_nonce_.at(opened->nonce);
      by_id_[opened->session]->renewed = proposed;
    }
  }
  for (const SessionId id : outcome.ended) {
    if (std::ranges::count(closed_now_, id) == 0) on_ended(*by_id_.at(id));
  }
  note_renewals(decoded, proposed);
}

void History::note_inputs(const state::Entry& entry) {
  asked_now_.clear();
  for (const state::Input& input : entry.inputs) {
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

void History::on_reply(const wire::Reply& reply) {
  const Status status = reply.result.status;
  Diary* diary = find(reply.session);
  if (reply.repeat) timeline_.tally("repeats answered from stored replies");
  if (diary == nullptr || reply.repeat || status == Status::retry || status == Status::expired ||
      status == Status::unknown_session) {
    return;
  }
  const Command& command = diary->logged.at(reply.number);
  if (diary->expired != Time::max())
    timeline_.fail("{} applied after its session expired", describe(command));
  if (writes_tree(command)) take_effect(*diary, command);
  if (std::holds_alternative<CloseSession>(command)) closed_now_.push_back(reply.session);
  if (std::holds_alternative<Lock>(command)) {
    diary->granted_at = versions_.size() - 1;
    if (status == Status::ok && std::ranges::count(asked_now_, diary) == 0)
      timeline_.tally("locks handed over");
  }
  if (std::holds_alternative<OpenView>(command)) views_[{reply.result.number}] = versions_.size() - 1;
}

void History::take_effect(Diary& diary, const Command& command) {
  while (diary.next_write < diary.writes.size() && diary.writes[diary.next_write].refused) ++diary.next_write;
  if (diary.next_write == diary.writes.size() ||
      codec::encode(diary.writes[diary.next_write].command) != codec::encode(command)) {
    return timeline_.fail("{} of session #{} applied twice, out of order, or though refused",
                          describe(command), diary.number);
  }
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

void History::on_granted(Diary& diary, const Lock& lock) {
  timeline_.tally("locks granted");
  observe(diary, diary.granted_at);
  for (const Key& name : lock.names) diary.holds.push_back({name, lock.mode});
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
