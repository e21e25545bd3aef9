#include "server/admin/pace_meter.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/members/quorums.h"

namespace larch::server {
namespace {

constexpr Duration kEchoIsNews = 1500ms;
constexpr uint64_t kRoundsPerLargeProbe = 5;
constexpr int kRoundsAveraged = 4;
constexpr Duration kPerByteAhead = 50ns;  // In a bulk load, each sync has much to write.
constexpr Duration kHungSync = 250ms;
constexpr Duration kLongStall = 40ms;

std::string_view host_in(std::string_view address) { return address.substr(0, address.rfind(':')); }

wire::Waits longer_of(wire::Waits one, wire::Waits other) {
  return {std::max(one.now, other.now), std::max(one.lately, other.lately)};
}

}  // namespace

bool shares_host(const consensus::Raft& raft, ServerId other) {
  return host_in(raft.address_of(other)) == host_in(raft.address_of(raft.self()));
}

void PaceMeter::on_write(Instant now, uint64_t sequence) {
  LARCH_CHECK(sequence > last_write_);
  last_write_ = sequence;
  syncing_since_ = std::min(syncing_since_, now);
}

void PaceMeter::on_written(Instant now, uint64_t sequence) {
  LARCH_CHECK(sequence <= last_write_ && syncing_since_ != kNever);
  last_syncs_ = {last_syncs_[1], present_sync(now)};
  syncs_.note(now, last_syncs_[1]);
  syncing_since_ = sequence < last_write_ ? now : kNever;
}

Duration PaceMeter::present_sync(Instant now) const {
  if (syncing_since_ == kNever) return {};
  const size_t bytes_ahead = raft_.is_leader() ? raft_.backlog_bytes() : 0;
  return std::max(now - syncing_since_ - static_cast<int64_t>(bytes_ahead) * kPerByteAhead, Duration{});
}

// The followers commit without this disk, so one long sync that is over says little.
wire::Waits PaceMeter::read_syncs(Instant now) const {
  const Duration present = present_sync(now);
  const Duration repeated = std::min(last_syncs_[1], std::max(last_syncs_[0], present));
  return {present >= kHungSync ? present : repeated, syncs_.read(now, present).lately};
}

void PaceMeter::on_polled(Instant now, Instant wake) {
  // On average a stall is half over when a timer is due.
  if (now >= wakes_at_) stalls_.note(now, std::min(2 * (now - wakes_at_), now - polled_at_));
  polled_at_ = now;
  wakes_at_ = std::max(wake, now);
}

void PaceMeter::on_echo(Instant now, ServerId from, wire::Echo&& echo) {
  const auto other = others_.find(from);
  if (other == others_.end()) return;
  other->second.trips.on_echo(now, echo);
  other->second.echo = std::move(echo);
  other->second.heard = now;
}

const wire::Echo* PaceMeter::of(Instant now, ServerId server) const {
  const auto other = others_.find(server);
  return other != others_.end() && other->second.heard > now - kEchoIsNews ? &other->second.echo : nullptr;
}

bool PaceMeter::keeps_stalling(Instant now, ServerId server) const {
  const wire::Echo* echo = of(now, server);
  return echo != nullptr && echo->pace.stall.lately >= kLongStall && !shares_host(raft_, server);
}

// How long this server waits for enough of the others to commit.
template <class WaitsOf>
wire::Waits PaceMeter::for_quorum(Instant now, WaitsOf waits_of) const {
  const auto reached = [&](Duration wire::Waits::*which) {
    return -consensus::reached_by(
        consensus::Enough::to_commit, raft_.membership(), -wire::kLongestWait, [&](const auto& member) {
          if (member.id == raft_.self()) return Duration{};
          if (of(now, member.id) == nullptr) return -wire::kLongestWait;
          return -std::clamp(waits_of(others_.at(member.id)).*which, Duration{}, wire::kLongestWait);
        });
  };
  return {reached(&wire::Waits::now), reached(&wire::Waits::lately)};
}

void PaceMeter::measure(Instant now, Duration store_lag, Duration computed) {
  LARCH_CHECK(now >= due_);
  ++rounds_;
  const double share =
      seconds_in(computed - std::exchange(computed_, computed)) / seconds_in(wire::kProbePeriod + now - due_);
  processor_share_ += (std::min(share, 1.0) - processor_share_) / kRoundsAveraged;
  due_ = now + wire::kProbePeriod;
  store_lags_.note(now, store_lag);
  own_.sync = read_syncs(now);
  const wire::Waits trip = for_quorum(now, [&](const Other& other) { return other.trips.read(now); });
  const wire::Waits sync = for_quorum(now, [](const Other& other) { return other.echo.sync; });
  wire::Waits store = store_lags_.read(now);
  store.now = store_lag;  // A lag that has ended holds nothing up.
  own_.pace = {stalls_.read(now), trip, longer_of(longer_of(own_.sync, sync), store)};
  send_probes(now);
}

void PaceMeter::send_probes(Instant now) {
  const consensus::Membership& membership = raft_.membership();
  std::erase_if(others_, [&](const auto& other) { return membership.find(other.first) == nullptr; });
  if (!membership.is_voter(raft_.self())) return;
  for (const consensus::Member& member : membership.members) {
    // The leader also wants to know who could take agents.
    if (member.id == raft_.self() || !(member.is_seated() || (raft_.is_leader() && member.has_store())))
      continue;
    wire::TripGauge& trips = others_[member.id].trips;
    const bool is_large = raft_.is_leader() && rounds_ % kRoundsPerLargeProbe == 0 && !trips.is_owed();
    wire::Probe probe = trips.probe(now);
    // A port that drops only large frames then fails for the heartbeats too.
    if (is_large) probe.padding.resize(options_.large_probe);
    if (!peers_.send(member.id, probe)) trips.on_unsent(now);
  }
}

}  // namespace larch::server
