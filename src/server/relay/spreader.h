#pragma once

#include <functional>

#include "consensus/raft.h"
#include "server/leader/attachments.h"
#include "server/leader/commit_timer.h"
#include "server/options.h"
#include "server/relay/lifelines.h"

namespace larch::server {

// A leader runs out of packets before anything else: either its machine can't carry them, or its loop can't
// keep up with them. It then sends agents through its followers, which answer their reads and pass the rest
// on in batches. That costs those agents a round trip, so they are called back once it is quiet.
class Spreader {
 public:
  using Reporter = std::function<consensus::Report(Instant)>;

  Spreader(Reporter report, const CommitTimer& commits, Attachments& attachments, Lifelines& lifelines,
           const Options& options, Instant now)
      : report_(std::move(report)),
        commits_(commits),
        attachments_(attachments),
        lifelines_(lifelines),
        options_(options),
        period_{now},
        busy_at_(now) {}

  // Messages that arrive together from one agent count as one packet.
  void count(Instant now, Path path, const wire::Message& message);
  void count_round_trip(Path path, Duration trip);
  // Once in each turn of the loop, after the timer's.
  void poll(Instant now);
  // How long a turn lasted at an average moment of the last period. An idle loop has none.
  Duration lag() const { return lag_; }
  // Whether packets are worth saving, at the price of short waits.
  bool crowded() const {
    return quiet_periods_ < kQuietPeriods && attachments_.size() >= options_.fewest_agents_to_spread;
  }

 private:
  static constexpr int kQuietPeriods = 4;  // The pause of a failover is shorter.

  struct Period {
    Instant start;
    uint64_t direct = 0;  // Packets.
    uint64_t relayed = 0;
    double turn_squares = 0;            // In seconds squared.
    std::vector<Duration> round_trips;  // To direct agents.
  };

  void end_turn(Instant now);
  void end_period(Instant now);
  std::optional<Duration> queueing_in_own_link(std::vector<Duration> round_trips);
  void call_back(Instant now, ServerId leader);
  double packets_to_keep(double all, size_t followers, bool full) const;
  std::vector<ServerId> sound_followers(const consensus::Report& report);
  void even_out(const consensus::Report& report, const std::vector<ServerId>& sound);
  void reroute(const std::function<bool(LinkId)>& among, double share, const std::vector<ServerId>& through);

  const Reporter report_;
  const CommitTimer& commits_;
  Attachments& attachments_;
  Lifelines& lifelines_;
  const Options& options_;
  Period period_;
  std::pair<Instant, Path> last_packet_;
  Instant turn_start_;
  int packets_in_turn_ = 0;
  int quiet_periods_ = 0;  // In a row. So a new leader expects a crowd.
  Duration lag_{};
  RecentLeast least_round_trip_;
  Duration usual_lag_{};
  Duration usual_queueing_{};
  std::map<ServerId, double> usually_behind_;  // Entries, by follower.
  Index committed_before_;                     // At the start of the period.
  int busy_periods_ = 0;                       // In a row.
  Instant busy_at_;
  Instant called_back_at_ = Instant::min();
  bool wary_ = false;  // A call back has failed.
  size_t next_ = 0;
};

}  // namespace larch::server
