#include "server/relay/spreader.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/log.h"

namespace larch::server {
namespace {

constexpr int kBusyPeriods = 4;            // The burst after a failover is shorter.
constexpr uint64_t kPacketsPerAnswer = 3;  // Most reads that leave an agent fetch a range.
// A loop that sleeps is woken by the first packet, so a turn that finds several was spent working.
constexpr int kPacketsInBusyTurn = 4;
constexpr int kPeriodsAveraged = 8;      // A short burst each second must not keep agents away for ever.
constexpr Duration kLongestTurn = 10ms;  // A longer one is a pause, which fewer agents would not shorten.
// Each agent that moves has to check its cache again, so only a few move in a period.
constexpr double kShareSentAway = 0.15;
constexpr double kGentleShare = 0.02;  // Called back, or moved between followers.
constexpr int kHaste = 5;              // Of the first call back.
constexpr Duration kTrial = 10s;       // Signs within this time of a call back are blamed on it.
constexpr double kMostUneven = 1.5;
constexpr uint64_t kMostEntriesBehind = 64;  // So that an outage is soon forgotten.

}  // namespace

void Spreader::count(Instant now, Path path, const wire::Message& message) {
  uint64_t& packets = path.channel == 0 ? period_.direct : period_.relayed;
  if (std::exchange(last_packet_, {now, path}) != std::pair(now, path)) {
    ++packets;
    if (path.channel == 0) ++packets_in_turn_;
  }
  if (std::holds_alternative<wire::Reads>(message) || std::holds_alternative<wire::Draft>(message)) {
    packets += kPacketsPerAnswer;
  }
}

void Spreader::count_round_trip(Path path, Duration trip) {
  if (path.channel == 0) period_.round_trips.push_back(trip);
}

void Spreader::poll(Instant now) {
  end_turn(now);
  if (now >= period_.start + kTimingPeriod) end_period(now);
}

void Spreader::end_turn(Instant now) {
  const double turn = seconds_in(std::min(now - std::exchange(turn_start_, now), kLongestTurn));
  if (std::exchange(packets_in_turn_, 0) >= kPacketsInBusyTurn) period_.turn_squares += turn * turn;
}

void Spreader::end_period(Instant now) {
  Period ended = std::exchange(period_, {now});
  const double seconds = seconds_in(now - ended.start);
  const double direct = static_cast<double>(ended.direct) / seconds;
  const double all = direct + static_cast<double>(ended.relayed) / seconds;
  lag_ = duration_of(ended.turn_squares / seconds);
  quiet_periods_ = all > options_.crowding_packets ? 0 : std::min(quiet_periods_ + 1, kQuietPeriods);
  const consensus::Report report = report_(now);
  const std::vector<ServerId> followers = sound_followers(report);

  // A busy host's pauses raise the mean as much as a full link does, but only the link's queue never empties.
  // A commit also waits for a follower's link and disk, and more agents there would only make that worse.
  const Duration queued =
      std::min(commits_.floor() - commits_.least(),
               queueing_in_own_link(std::move(ended.round_trips)).value_or(Duration::max()));
  // A follower adds about one least commit to each wait, and its own queues.
  const Duration bearable = 2 * std::max(commits_.least(), options_.bearable_queueing);
  const bool link_full = crowded() && queued > bearable;
  const bool lags = lag_ > options_.most_loop_lag;
  const double wanted = packets_to_keep(all, followers.size(), link_full || lags);
  busy_periods_ = direct > wanted ? busy_periods_ + 1 : 0;
  if (busy_periods_ >= kBusyPeriods && attachments_.size() >= options_.fewest_agents_to_spread) {
    if (busy_periods_ == kBusyPeriods && attachments_.relayed_count() == 0) {
      log::info("sending agents through followers: {:.0f} packets/s, {} us of queue, {} us of lag", direct,
                queued / 1us, lag_ / 1us);
    }
    wary_ |= now < called_back_at_ + kTrial;
    reroute([this](LinkId link) { return !attachments_.relayed(link); },
            std::min(kShareSentAway, 1 - wanted / direct), followers);
  }

  usual_lag_ += (lag_ - usual_lag_) / kPeriodsAveraged;
  usual_queueing_ += (queued - usual_queueing_) / kPeriodsAveraged;
  const bool little_room =
      (crowded() && usual_queueing_ > bearable / 2) || usual_lag_ > options_.most_loop_lag / 3;
  if (direct > wanted * 0.7 || lags || link_full || (wary_ && little_room)) busy_at_ = now;
  call_back(now, report.leader);
  even_out(report, followers);
}

std::optional<Duration> Spreader::queueing_in_own_link(std::vector<Duration> round_trips) {
  if (round_trips.empty()) return std::nullopt;
  least_round_trip_.end_period();
  least_round_trip_.add(std::ranges::min(round_trips));
  const auto median = round_trips.begin() + std::ssize(round_trips) / 2;
  std::ranges::nth_element(round_trips, median);
  return *median - least_round_trip_.get();
}

// A passing fault gives the same signs as a lasting load, and only the agents' return tells them apart. So
// the first return is prompt. If that brings the signs back, later ones wait for room to spare, and go
// slowly. An agent that can't reach the leader stays where it is.
void Spreader::call_back(Instant now, ServerId leader) {
  if (attachments_.relayed_count() == 0) {
    wary_ &= now < called_back_at_ + kTrial;
    return;
  }
  if (now <= busy_at_ + options_.quiet_before_calling_back / (wary_ ? 1 : kHaste)) return;
  called_back_at_ = now;
  const double away =
      static_cast<double>(attachments_.relayed_count()) / static_cast<double>(attachments_.size());
  reroute([this](LinkId link) { return attachments_.relayed(link); },
          wary_ ? kGentleShare : std::min(1.0, kShareSentAway / away), {leader});
}

// The more there is in all, the less the leader keeps, down to an even share. If its link or its loop is full
// it keeps less still, since every request waits in those. Not none: the followers' are then nearly full too.
double Spreader::packets_to_keep(double all, size_t followers, bool full) const {
  if (full) return all / static_cast<double>(1 + followers * followers);
  return std::max(2 * options_.most_direct_packets - all, all / static_cast<double>(1 + followers));
}

// Any other is down, or has enough to do.
std::vector<ServerId> Spreader::sound_followers(const consensus::Report& report) {
  const Index expected = std::exchange(committed_before_, report.commit_index);
  std::vector<ServerId> followers;
  for (const consensus::Report::Peer& peer : report.members) {
    if (peer.member.id != report.leader && peer.match && peer.match >= expected &&
        !lifelines_.is_silent(peer.member.id)) {
      followers.push_back(peer.member.id);
    }
  }
  return followers;
}

// Machines differ, and a follower whose link is full acknowledges the log later than the others.
void Spreader::even_out(const consensus::Report& report, const std::vector<ServerId>& sound) {
  std::map<ServerId, double> behind;
  for (const consensus::Report::Peer& peer : report.members) {
    if (peer.member.id == report.leader) continue;
    const auto entries = static_cast<double>(std::min(report.last_index - peer.match, kMostEntriesBehind));
    behind[peer.member.id] = std::lerp(usually_behind_[peer.member.id], entries, 1.0 / kPeriodsAveraged);
  }
  usually_behind_ = behind;
  if (!crowded() || sound.empty() || attachments_.relayed_count() == 0) return;

  const ServerId quickest = *std::min_element(
      sound.begin(), sound.end(), [&](ServerId one, ServerId other) { return behind[one] < behind[other]; });
  for (const auto& follower : usually_behind_) {
    if (follower.second <= kMostUneven * behind[quickest] + 2) continue;
    reroute([&](LinkId link) { return attachments_.leads_through(link, follower.first); }, kGentleShare,
            {quickest});
  }
}

void Spreader::reroute(const std::function<bool(LinkId)>& among, double share,
                       const std::vector<ServerId>& through) {
  if (through.empty()) return;
  std::vector<LinkId> agents = attachments_.all();
  std::erase_if(agents, std::not_fn(among));
  for (auto left = std::lround(std::ceil(share * static_cast<double>(agents.size()))); left > 0; --left) {
    ++next_;
    const LinkId agent = agents[next_ % agents.size()];
    const ServerId server = through[next_ % through.size()];
    attachments_.send(agent, wire::Reroute{server});
    lifelines_.on_sent_through(server, attachments_.epoch(agent));
  }
}

}  // namespace larch::server
