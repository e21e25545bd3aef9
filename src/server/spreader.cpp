#include "server/spreader.h"

#include <cmath>
#include <utility>

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr int kBusyPeriods = 4;            // The burst after a failover is shorter.
constexpr uint64_t kPacketsPerAnswer = 3;  // Most reads that leave an agent fetch a range.
// Each agent that moves has to check its cache again, so only a few move in a period.
constexpr double kMostShareMoved = 0.15;
constexpr uint64_t kMostLag = 2000;  // Entries. A follower further behind is down, or has enough to do.

}  // namespace

void Spreader::count(Instant now, Path path, const wire::Message& message) {
  uint64_t& packets = path.channel == 0 ? direct_ : relayed_;
  if (std::exchange(last_, {now, path}) != std::pair(now, path)) ++packets;
  if (std::holds_alternative<wire::Reads>(message) || std::holds_alternative<wire::Draft>(message)) {
    packets += kPacketsPerAnswer;
  }
}

void Spreader::poll(Instant now) {
  if (now < counted_from_ + kPeriod) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(counted_from_, now)).count();
  const double direct = static_cast<double>(std::exchange(direct_, 0)) / seconds;
  const double all = direct + static_cast<double>(std::exchange(relayed_, 0)) / seconds;

  // The more there is in all, the less the leader keeps, since the rest of its work grows too.
  const double most = options_.most_direct_packets;
  const double wanted = std::max(2 * most - all, most / 10);
  busy_periods_ = all > most ? busy_periods_ + 1 : 0;
  if (busy_periods_ >= kBusyPeriods && direct > wanted && links_.size() >= options_.fewest_agents_to_spread) {
    send_away(now, std::min(kMostShareMoved, 1 - wanted / direct));
  }
  if (all > most * 0.8) busy_at_ = now;
  if (now > busy_at_ + options_.quiet_before_calling_back) call_back();
}

void Spreader::send_away(Instant now, double share) {
  std::vector<ServerId> followers;
  for (const consensus::Report::Peer& peer : raft_.report(now).members) {
    if (peer.member.id != raft_.self() && peer.match && peer.match + kMostLag > raft_.commit_index()) {
      followers.push_back(peer.member.id);
    }
  }
  if (followers.empty()) return;
  std::vector<LinkId> direct = links_.all();
  std::erase_if(direct, [&](LinkId link) { return links_.relayed(link); });
  for (auto left = std::lround(std::ceil(share * static_cast<double>(direct.size()))); left > 0; --left) {
    ++turn_;
    links_.send(direct[turn_ % direct.size()], wire::Reroute{followers[turn_ % followers.size()]});
  }
}

// An agent that can't reach the leader stays where it is.
void Spreader::call_back() {
  std::vector<LinkId> relayed = links_.all();
  std::erase_if(relayed, [&](LinkId link) { return !links_.relayed(link); });
  for (auto left = std::lround(std::ceil(kMostShareMoved * static_cast<double>(relayed.size()))); left > 0;
       --left) {
    links_.send(relayed[++turn_ % relayed.size()], wire::Reroute{raft_.self()});
  }
}

}  // namespace larch::server
