#pragma once

#include <deque>
#include <map>
#include <set>

#include "sim/history.h"
#include "sim/processes/process.h"
#include "sim/setup.h"

namespace larch::sim {

// Takes news as an agent would, but from any server at random, and moves often. It holds all that it is told
// against the log: its ranges must equal the tree at each position, and what is fresh must lack no logged
// write.
class SubscriberProcess final : public Process, private wire::Endpoint {
 public:
  SubscriberProcess(Timeline& timeline, Network& network, History& history, const Setup& setup);

  // The last time that it asked for fresh news and got it, with all that it was told borne out.
  Time last_fresh() const { return unchecked_.empty() ? last_fresh_ : Time{}; }
  void stay_with(ServerId server);  // From now on.
  void set_wants_fresh(bool wants) { wants_fresh_ = wants; }
  void come_from_another_history();  // With writes that this one has lost.
  void retire() { is_retired_ = true; }
  wire::Endpoint& endpoint() override { return *this; }

 private:
  struct Asked {
    Time at;
    LogPoint least;
    bool is_fresh = false;
    Read read;
  };
  struct Unchecked {
    LogPoint place;
    Task check;
  };

  void on_start() override;
  void on_death() override {}
  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  void move(Instant now);
  void act();
  Asked ask(bool is_fresh) const;
  Key draw_key() const;
  void on_news(const wire::News& news);
  void on_answers(const wire::Answers& answers);
  void install(const wire::Fill& fill, const Asked& asked);
  void check_rights(const Span& span, Time asked_at) const;
  void check_copy();

  History& history_;
  const Setup& setup_;
  ServerId home_;
  wire::ConnectionId connection_;
  bool is_open_ = false;
  bool wants_fresh_ = true;
  bool is_retired_ = false;
  Instant move_at_;
  Instant act_at_;

  wire::SubscriptionId subscription_;
  Time subscribed_at_{};
  wire::WishId last_wish_;
  wire::ReadsId last_reads_;
  std::map<wire::WishId, Asked> wishes_;
  std::map<wire::ReadsId, Asked> reads_;

  LogPoint position_;
  LogPoint unbroken_since_;
  uint64_t log_history_ = 0;
  wire::RangeId last_range_;
  std::map<wire::RangeId, std::pair<Span, Model>> ranges_;
  std::set<SessionId> ended_;
  std::deque<Unchecked> unchecked_;
  Time last_fresh_{};
};

}  // namespace larch::sim
