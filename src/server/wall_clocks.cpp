#include "server/wall_clocks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "state/entry.h"

namespace larch::server {
namespace {

// The closest bounds are kept for this long, in which real clocks drift by under a millisecond.
constexpr auto kRemeasureAfter = 5s;
// A server that has failed still has its say for this long, which covers the failover and most restarts.
constexpr auto kForgetAfter = 5min;
constexpr auto kClockComplaintPeriod = 1min;
constexpr auto kLookAtLogPeriod = 500ms;
constexpr auto kDistrustOfLog = 2s;
constexpr auto kLongestCommit = 500ms;  // From an entry's stamp until a follower hears that it has committed.

template <class T>
using OneForEachVoter = absl::InlinedVector<T, 5>;

}  // namespace

WallClocks::Time WallClocks::steady() const {
  return std::chrono::floor<Time>(options_.steady_clock().time_since_epoch());
}

std::optional<wire::ClockReading> WallClocks::reading_for(ServerId peer) {
  if (options_.wall_clock == nullptr) return std::nullopt;
  return wire::ClockReading{options_.wall_clock(), steady(), peers_[peer].last_steady};
}

void WallClocks::on_reading(ServerId peer, const wire::ClockReading& reading) {
  if (options_.wall_clock == nullptr) return;
  auto& [last_steady, held, steady_offset] = peers_[peer];
  last_steady = reading.steady;
  const Time now = steady();
  // An echo from the future is of this machine's last boot.
  if (reading.echo <= Time{} || reading.echo > now || reading.wall < Time{}) return;
  const Offset found{reading.wall - now, reading.wall - reading.echo, now};
  if (!held || now > held->measured + kRemeasureAfter || found.is_apart_from(*held) ||
      found.most - found.least <= held->most - held->least)
    held = found;
  // One of the two machines has stood still, so our steady clock is no witness, nor is what it has just
  // dated.
  const Offset steady_found{reading.steady - now, reading.steady - reading.echo, now};
  if (steady_offset && steady_found.is_apart_from(*steady_offset, kTolerance)) {
    logged_offset_.reset();
    next_look_at_log_ = now + kDistrustOfLog;
  }
  steady_offset = steady_found;
}

std::optional<state::Stamp> WallClocks::stamp_as_leader(const consensus::Membership& membership) {
  OneForEachVoter<ServerId> voters;
  for (const consensus::Member& member : membership.members) {
    if (membership.is_voter(member.id)) voters.push_back(member.id);
  }
  return stamp(voters, membership.quorum());
}

std::optional<state::Stamp> WallClocks::stamp_as_follower(ServerId leader) {
  return stamp(std::array{self_, leader}, 2);
}

bool WallClocks::can_stamp_as_follower(ServerId leader) const {
  return options_.wall_clock == nullptr || recent_offset(leader, steady()) != nullptr;
}

state::WallTime WallClocks::date(const consensus::Membership& membership) {
  const state::Stamp span = stamp_as_leader(membership).value_or(state::Stamp{});
  const bool is_early = logged_offset_ && steady() + *logged_offset_ < span.time + span.doubt / 2;
  return is_early ? span.time : span.latest();
}

void WallClocks::on_committed(const consensus::Entry& entry) {
  if (options_.wall_clock == nullptr || entry.payload.empty()) return;
  const Time now = steady();
  if (now < next_look_at_log_) return;
  next_look_at_log_ = now + kLookAtLogPeriod;
  const auto contents = codec::decode<state::Entry>(entry.payload.view());
  if (contents.inputs.empty()) return;
  const auto* stamp = std::get_if<state::Stamp>(std::get_if<state::Note>(&contents.inputs.back().what));
  if (stamp != nullptr && stamp->doubt == Time{}) logged_offset_ = stamp->time - now;
}

const WallClocks::Offset* WallClocks::recent_offset(ServerId peer, Time now) const {
  const auto found = peers_.find(peer);
  if (peer == self_ || found == peers_.end()) return nullptr;
  const std::optional<Offset>& offset = found->second.offset;
  return offset && now < offset->measured + kForgetAfter ? &*offset : nullptr;
}

std::optional<state::Stamp> WallClocks::stamp(std::span<const ServerId> voters, size_t quorum) {
  if (options_.wall_clock == nullptr) return std::nullopt;
  const Time before = steady();
  const Time own = options_.wall_clock();
  const Time after = steady();

  // Each is taken to be as near to ours as its bounds allow, so right clocks give exactly our time.
  OneForEachVoter<Time> clocks{own};
  for (const ServerId id : voters) {
    if (const Offset* offset = recent_offset(id, after))
      clocks.push_back(std::clamp(own, before + offset->least, after + offset->most));
  }
  std::ranges::sort(clocks);
  // A quorum says that it is no earlier than the one, and a quorum that it is no later than the other.
  quorum = std::min(quorum, clocks.size());
  const auto [earliest, latest] = std::minmax(clocks[clocks.size() - quorum], clocks[quorum - 1]);
  state::Stamp stamp{earliest, latest - earliest};
  if (stamp.doubt <= kTolerance) {
    stamp = {std::clamp(own, earliest, latest)};
  } else if (is_borne_out(after, earliest) != is_borne_out(after, latest)) {
    stamp = {is_borne_out(after, earliest) ? earliest : latest};
  }
  complain(after, own, stamp);
  return stamp;
}

bool WallClocks::is_borne_out(Time steady, Time clock) const {
  if (!logged_offset_) return false;
  const Time logged = steady + *logged_offset_;
  return clock >= logged - kTolerance && clock <= logged + kLongestCommit;
}

void WallClocks::complain(Time steady, Time own, const state::Stamp& stamp) {
  if (steady < next_complaint_) return;
  if (stamp.doubt > Time{}) {
    log::warning(
        "the servers' wall clocks differ by {:.1f} s, and this server can't tell which is right. Set them",
        seconds_in(stamp.doubt));
  } else if (std::chrono::abs(own - stamp.time) > kTolerance) {
    log::warning(
        "this machine's wall clock is {:+.1f} s off the other servers', so theirs date the log. Set it",
        seconds_in(own - stamp.time));
  } else {
    return;
  }
  next_complaint_ = steady + kClockComplaintPeriod;
}

}  // namespace larch::server
