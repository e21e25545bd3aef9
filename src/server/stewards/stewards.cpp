#include "server/stewards/stewards.h"

#include <algorithm>

#include "base/codec.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// So a bulletin is seldom cut into pieces.
constexpr size_t kBulletinBytes = 4 << 10;
constexpr size_t kMostSettled = 512;
// A steward that works this hard is late with reason, and the leader could carry its agents no better.
constexpr double kOverworked = 0.7;
constexpr Duration kLongestExcuse = 750ms;
// A bad link slows every write, though the steward behind it is never silent.
constexpr Duration kLate = 20ms;
constexpr size_t kMostLateAnswers = 8;
constexpr Duration kLongestLag = 1s;

}  // namespace

Stewards::Office* Stewards::find(wire::ConnectionId connection) {
  const auto found = std::ranges::find(offices_, connection, &Office::connection);
  return found == offices_.end() ? nullptr : &*found;
}

void Stewards::on_attached(ServerId server, wire::ConnectionId connection) {
  if (find(connection) == nullptr) {
    send_bulletin();
    offices_.push_back({{server, connection}, last_notice_});
    offices_.back().missed = planted(Bug::steward_starts_early) ? InputNumber{} : proposer_.last_added();
    if (!planted(Bug::pass_new_steward)) last_before_appointment_ = last_notice_;
  }
  ++find(connection)->wards;
}

void Stewards::on_detached(wire::ConnectionId connection, AttachmentId ward) {
  Office* office = find(connection);
  LARCH_CHECK(office != nullptr && office->wards > 0);
  --office->wards;
  if (!planted(Bug::forget_lost_steward)) office->former_wards.push_back(ward);
}

bool Stewards::has_cleared(wire::NoticeId notice) const {
  return std::ranges::all_of(offices_, [&](const Office& office) {
    return notice > last_before_appointment_ && notice <= office.seen && !office.delayed.contains(notice);
  });
}

void Stewards::announce(Submission& write) {
  if (offices_.empty() || write.writes.empty() || write.notice > last_before_appointment_) return;
  on_left_gate(std::exchange(write.notice, ++last_notice_));
  unseen_.push_back(write.session);
  ++counters_.notices;
  codec::Encoder encoder(next_.notices);
  encoder.put(write.notice);
  encoder.put(write.input.attachment);
  encoder.put(write.writes.size());  // There may be more than a list can hold.
  for (const Span& span : write.writes) encoder.put(span);
  if (next_.notices.size() >= kBulletinBytes) send_bulletin();
}

void Stewards::on_left_gate(wire::NoticeId notice) {
  if (notice) unapplied_.emplace_back(proposer_.last_added(), notice);
}

SessionId Stewards::session_of(wire::NoticeId notice) const {
  return unseen_.at(unseen_.size() - 1 - (last_notice_ - notice));
}

// One that a new steward has missed must come back to be announced again.
void Stewards::wake_if_cleared(wire::NoticeId notice, SessionId session) {
  if (notice <= last_before_appointment_ || has_cleared(notice)) woken_.push_back(session);
}

bool Stewards::will_wake(const Submission& write) const {
  const auto owes = [&](const Office& office) {
    return write.notice > office.seen || office.delayed.contains(write.notice);
  };
  return std::ranges::any_of(offices_, owes) || std::ranges::count(woken_, write.session) > 0;
}

void Stewards::on_clearance(wire::ConnectionId connection, const wire::Clearance& clearance) {
  Office* office = find(connection);
  if (office == nullptr || clearance.term != proposer_.logged().term) return;
  if (clearance.seen > last_notice_)
    throw codec::Malformed("a clearance of a write that was never announced");
  office->strain = clearance.strain_percent / 100.0;
  counters_.reads_by_stewards += clearance.reads;
  counters_.recalls_by_stewards += clearance.recalls;
  for (const wire::NoticeId notice : clearance.finished) {
    if (const auto delayed = office->delayed.extract(notice)) wake_if_cleared(notice, delayed.mapped());
  }
  if (clearance.seen <= office->seen) return;
  while (office->seen < clearance.seen) {
    const wire::NoticeId notice = ++office->seen;
    if (std::ranges::binary_search(clearance.delayed, notice) && !planted(Bug::clear_before_recalls)) {
      office->delayed[notice] = session_of(notice);
    } else {
      wake_if_cleared(notice, session_of(notice));
    }
  }
  office->owes_since = kNever;  // Until publish().
}

Instant Stewards::expire(Instant now) {
  Instant wake = kNever;
  for (auto at = offices_.begin(); at != offices_.end();) {
    std::deque<AttachmentId>& former = at->former_wards;
    while (!former.empty() && leases_.lease_end(former.front()) <= now) former.pop_front();
    if (!former.empty()) wake = std::min(wake, leases_.lease_end(former.front()));
    if (at->wards > 0 || !former.empty()) {
      ++at;
      continue;
    }
    Office ended = std::move(*at);
    at = offices_.erase(at);
    end(std::move(ended));
  }
  return wake;
}

void Stewards::end(Office&& office) {
  outbox_.send(office.connection, wire::Bulletin{.is_last = true});
  for (const auto& [notice, session] : office.delayed) wake_if_cleared(notice, session);
  while (office.seen < last_notice_) {
    const wire::NoticeId notice = ++office.seen;
    wake_if_cleared(notice, session_of(notice));
  }
}

void Stewards::end_all() {
  for (Office& office : std::exchange(offices_, {})) end(std::move(office));
}

void Stewards::publish(Instant now) {
  for (; !unapplied_.empty() && proposer_.has_applied(unapplied_.front().first); unapplied_.pop_front()) {
    next_.settled.push_back(unapplied_.front().second);
    if (next_.settled.size() == kMostSettled) send_bulletin();
  }
  send_bulletin();
  wire::NoticeId seen_by_all = last_notice_;
  for (Office& office : offices_) {
    seen_by_all = std::min(seen_by_all, office.seen);
    time_answers(now, office);
  }
  while (unseen_.size() > last_notice_ - seen_by_all) unseen_.pop_front();
}

void Stewards::time_answers(Instant now, Office& office) {
  const bool is_excused = std::max(office.strain, outbox_.strain()) > kOverworked;
  auto& unanswered = office.unanswered;
  for (; !unanswered.empty() && unanswered.front().first <= office.seen; unanswered.pop_front()) {
    office.late_answers =
        !is_excused && now > unanswered.front().second + kLate ? office.late_answers + 1 : 0;
    if (office.late_answers == 1) office.late_since = now;
    const auto is_prompt = [](const Office& other) { return other.is_prompt && other.wards > 0; };
    office.is_prompt = now <= unanswered.front().second + kLate / 2;
    office.lags = office.late_answers > kMostLateAnswers && now > office.late_since + kLongestLag &&
                  std::ranges::any_of(offices_, is_prompt);
  }
  if ((unanswered.empty() ? office.seen : unanswered.back().first) < last_notice_)
    unanswered.emplace_back(last_notice_, now);
  if (!unanswered.empty() && office.owes_since == kNever)
    office.owes_since = std::min(now, unanswered.front().second + (is_excused ? kLongestExcuse : 0ms));
}

void Stewards::send_bulletin() {
  const bool has_news = !next_.notices.empty() || !next_.settled.empty();
  next_.logged = proposer_.logged();
  next_.applied = proposer_.applied_index();
  for (Office& office : offices_) {
    next_.opens = office.missed && proposer_.first_entry_applied() && proposer_.has_applied(*office.missed);
    if (next_.opens) office.missed.reset();
    if (has_news || next_.opens) outbox_.send_in_batch(office.connection, next_);
  }
  next_.notices.clear();
  next_.settled.clear();
}

}  // namespace larch::server
