#include "server/locks/lock_prefetch.h"

#include <algorithm>

#include "base/check.h"
#include "wire/turns.h"

namespace larch::server {
namespace {

constexpr size_t kMostIdleLines = 4096;
constexpr size_t kMostWritesInTurn = 8;
// So a lock is hot from its second change of agent in a row, and stays so while a third of its turns are
// such.
constexpr int kHeatOfMove = 2;
constexpr int kHot = 3;
constexpr int kMostHeat = 12;

}  // namespace

bool LockPrefetch::would_wait(const wire::Request& request) const {
  const Key* name = wire::name_of_turn(request.command);
  if (name == nullptr || std::get<Lock>(request.command).timeout == 0ms) return false;
  const auto line = lines_.find(name->bytes);
  if (line == lines_.end() || line->second.claims == 0) return false;
  const auto own = claims_.find(request.session.id);
  return own == claims_.end() || std::ranges::find(own->second, &*line, &Claim::line) == own->second.end();
}

bool LockPrefetch::on_request(state::AttachmentId attachment, const wire::Request& request) {
  if (const Key* name = wire::name_of_turn(request.command)) return on_lock(attachment, request, *name);
  const auto own = claims_.find(request.session.id);
  if (own == claims_.end()) return false;
  for (Claim& claim : own->second) note_writes(claim, request.command);
  drop_claims(request.session.id, [&](const Claim& claim) {
    return claim.lock < request.number && wire::ends_turn(request.command, claim.line->first);
  });
  return false;
}

bool LockPrefetch::on_lock(state::AttachmentId attachment, const wire::Request& request, const Key& name) {
  const SessionId session = request.session.id;
  Claims& claims = claims_[session];
  auto* const earlier =
      std::ranges::find_if(claims, [&](const Claim& claim) { return claim.line->first == name.bytes; });
  if (earlier != claims.end()) {
    // The call is sent again, and the attachment that it first came by is gone.
    if (earlier->lock == request.number && std::exchange(earlier->attachment, attachment) != attachment) {
      earlier->has_begun = earlier->is_answered = false;
      let_go(*earlier);
    }
    return false;
  }
  if (claims.size() == wire::kMaxNestedTurns) {
    leave(claims.front());
    claims.erase(claims.begin());
  }
  Claim& claim = claims.emplace_back(Claim{&join(name.bytes), attachment, request.number});
  if (claim.line->second.claims > 1) return false;
  begin_turn(session, claim);
  return true;
}

void LockPrefetch::on_reply(const wire::Reply& reply) {
  Claim* claim = find(reply.session, reply.number);
  if (claim == nullptr || std::exchange(claim->is_answered, true)) return;
  if (!reply.result.ok())
    return drop_claims(reply.session, [&](const Claim& each) { return each.lock == reply.number; });
  if (!claim->has_begun) begin_turn(reply.session, *claim);
}

void LockPrefetch::on_brought(const wire::Brought& brought) {
  Claim* claim = find(brought.session, brought.lock);
  if (claim == nullptr) return;
  claim->brought.clear();
  for (const wire::Fill& fill : brought.fills) claim->brought.push_back(fill.span);
}

void LockPrefetch::on_report(const wire::TurnReport& report) {
  if (Claim* claim = find(report.session, report.lock)) claim->line->second.habits.learn(report.reads);
}

void LockPrefetch::on_ended(SessionId session) {
  drop_claims(session, [](const Claim& /*claim*/) { return true; });
}

bool LockPrefetch::keeps(const wire::Reads& reads) {
  const Claim* claim = wire::is_for_lock(reads) ? find(reads.session.id, reads.for_lock) : nullptr;
  return claim != nullptr && !claim->has_begun && !claim->fetch;
}

void LockPrefetch::keep(Fetch fetch) {
  Claim* const claim = find(fetch.reads.session.id, fetch.reads.for_lock);
  LARCH_CHECK(claim != nullptr && !claim->has_begun && !claim->fetch);  // Or it would never be answered.
  claim->fetch = std::make_unique<Fetch>(std::move(fetch));
}

LockPrefetch::Claim* LockPrefetch::find(SessionId session, RequestNumber lock) {
  const auto own = claims_.find(session);
  if (own == claims_.end()) return nullptr;
  auto* const claim = std::ranges::find(own->second, lock, &Claim::lock);
  return claim == own->second.end() ? nullptr : claim;
}

LockPrefetch::NamedLine& LockPrefetch::join(const std::string& name) {
  const auto [line, is_new] = lines_.try_emplace(name);
  if (line->second.claims++ == 0 && !is_new) idle_.erase(line->second.place_while_idle);
  return *line;
}

void LockPrefetch::note_writes(Claim& claim, const Command& command) {
  if (claim.began_cold || claim.line->second.heat < kHot || claim.writes.size() == kMostWritesInTurn) return;
  for (Span& span : spans_written(command)) {
    if (claim.writes.size() == kMostWritesInTurn || span.empty() || span.begin.size() > kMaxKeyBytes)
      continue;
    // A new record goes into a gap that was brought, and the next one will go further into it.
    const auto around =
        std::ranges::find_if(claim.brought, [&](const Span& each) { return each.contains(span.begin); });
    if (around != claim.brought.end()) span = {around->begin, std::max(span.end, around->end)};
    if (std::ranges::find(claim.writes, span) == claim.writes.end()) claim.writes.push_back(std::move(span));
  }
}

void LockPrefetch::begin_turn(SessionId session, Claim& claim) {
  LARCH_CHECK(!claim.has_begun);
  claim.has_begun = true;
  Line& line = claim.line->second;
  const state::AttachmentId before = std::exchange(line.last_holders_agent, claim.attachment);
  line.heat = std::clamp(line.heat + (before && before != claim.attachment ? kHeatOfMove : -1), 0, kMostHeat);
  claim.began_cold = line.heat < kHot;
  if (!claim.began_cold) {
    listener_.bring({claim.attachment, session, claim.lock, line.habits.all(), line.last_writes});
    // The record around a header may be its whole file, which the next holder would have to recall.
    if (claim.fetch) claim.fetch->is_declined = !line.habits.all().empty();
  }
  let_go(claim);
}

void LockPrefetch::drop_claims(SessionId session, absl::FunctionRef<bool(const Claim&)> is_over) {
  const auto own = claims_.find(session);
  if (own == claims_.end()) return;
  Claims& claims = own->second;
  for (auto* claim = claims.begin(); claim != claims.end();) {
    if (!is_over(*claim)) {
      ++claim;
      continue;
    }
    leave(*claim);
    claim = claims.erase(claim);
  }
  if (claims.empty()) claims_.erase(own);
}

void LockPrefetch::leave(Claim& claim) {
  let_go(claim);
  Line& line = claim.line->second;
  LARCH_CHECK(line.claims > 0);
  --line.claims;
  if (claim.has_begun) {
    reserve_writes(line, false);
    line.last_writes = std::move(claim.writes);
  }
  // The next holder will probably write the same keys, and its whole queue would wait for the recalls.
  reserve_writes(line, line.claims > 0);
  if (line.claims > 0) return;
  line.place_while_idle = idle_.insert(idle_.end(), claim.line);
  if (idle_.size() <= kMostIdleLines) return;
  LARCH_CHECK(idle_.front()->second.claims == 0 && !idle_.front()->second.writes_are_reserved);
  lines_.erase(lines_.find(idle_.front()->first));
  idle_.pop_front();
}

void LockPrefetch::reserve_writes(Line& line, bool reserve) {
  if (std::exchange(line.writes_are_reserved, reserve) == reserve) return;
  for (const Span& span : line.last_writes) reserve ? listener_.reserve(span) : listener_.unreserve(span);
}

void LockPrefetch::let_go(Claim& claim) {
  if (claim.fetch) due_.push_back(std::move(*claim.fetch));
  claim.fetch.reset();
}

}  // namespace larch::server
