#pragma once

#include <deque>
#include <map>

#include "server/admin/pace_meter.h"
#include "server/applied_sessions.h"
#include "server/host.h"
#include "server/news/horizons.h"
#include "server/news/spreader.h"
#include "server/news/subscribers.h"
#include "server/reads/answer_window.h"

namespace larch::server {

// On every server: answers the reads of agents that take no lease, and keeps their ranges true by news. No
// write waits for them.
//
// After each News, a subscriber's ranges equal the tree as of its position. docs/internals/news.md has the
// rest.
class Publisher {
 public:
  struct Parts {
    consensus::Raft& raft;
    Peers& peers;
    const PaceMeter& meter;
    wire::Transport& transport;
    Host& host;
    const AppliedSessions& sessions;
    LatestWrites& writes;
    const Options& options;
    Counters& counters;
  };

  Publisher(const Parts& parts, const Resumed& resumed);

  static bool is_for(const wire::Message& message);
  void from_agent(Instant now, wire::ConnectionId connection, const RightsPtr& rights,
                  wire::Message&& message);
  Horizons& horizons() { return horizons_; }
  void on_close(wire::ConnectionId connection);
  void on_applied(Applied& applied);  // Takes its writes.
  void on_resumed(const Resumed& resumed);
  void on_read(ReadJobPtr job);
  // It serves nobody unless its store is fit to be read.
  Instant poll(Instant now, bool is_fit);

  // These three are for a leader.
  void set_lead(const WriteHistory* history, AnswerWindow* window) {
    history_of_lead_ = history;
    window_ = window;
    has_moved_ = true;
  }
  void on_logged(LogPoint place, const std::vector<Span>& writes) { subscribers_.on_logged(place, writes); }
  // Before a message with that floor leaves, so that the news shares its packet.
  void precede(wire::ConnectionId connection, LogPoint floor);

  size_t subscribers() const { return subscribers_.size(); }
  size_t ranges() const { return subscribers_.ranges(); }
  void check(Invariants& rules) const { subscribers_.check(rules); }

 private:
  // What must be in a copy or in the store. A horizon always does, and unless it must be fresh, so does the
  // floor.
  struct Need {
    wire::WishId question;
    std::optional<LogPoint> floor;
  };
  struct Wish {
    wire::WishId tag;
    Need need;
  };
  struct Start {
    wire::Subscribe subscribe;
    wire::WishId question;
  };
  struct Reading {
    SubscriberId subscriber;
    Need need;
    bool meets_logged_write = false;
    LogPoint floor;  // Both from its start on.
    LogPoint began_at;
    ReadJobPtr job;
  };

  void on_subscribe(wire::ConnectionId connection, const RightsPtr& rights, wire::Subscribe&& subscribe);
  void on_wish(Instant now, Subscriber& subscriber, const wire::WantNews& wish);
  void on_reads(Instant now, wire::ConnectionId connection, Subscriber* subscriber, wire::Reads&& reads);
  void end(Subscriber& subscriber);
  void dismiss_all();

  const WriteHistory* lead() const;
  Need need_of(Instant now, bool is_fresh, LogPoint floor, LogPoint reached);
  std::optional<LogPoint> met_by(const Need& need, LogPoint reached) const;
  LogPoint position_of(Subscriber& subscriber) const;
  void send_news(Subscriber& subscriber);

  bool start_subscriptions();
  void grant_wishes();
  bool may_start(Reading& reading, const Subscriber& subscriber);
  void start_reads();
  void finish_reads();
  void answer(Subscriber& subscriber, const Reading& reading);
  bool trim(wire::Fill& fill, LogPoint read_at) const;
  void refuse(wire::ConnectionId connection, const wire::Reads& reads);
  Instant push_news(Instant now);
  Instant refresh_idle(Instant now);
  std::vector<Spreader::Other> possible_takers(Instant now) const;
  Instant spread(Instant now);

  const Parts parts_;
  Horizons horizons_{parts_.raft, parts_.peers, parts_.transport};
  Subscribers subscribers_{parts_.transport, parts_.options, parts_.counters};
  BackIssues back_issues_;
  std::shared_ptr<Itineraries> itineraries_;
  const WriteHistory* history_of_lead_ = nullptr;
  AnswerWindow* window_ = nullptr;

  // As of the last entry that has applied.
  Index index_;
  LogPoint place_;
  LogPoint last_write_;
  uint64_t history_ = 0;
  uint64_t expiries_ = 0;
  bool has_moved_ = false;  // Something that waits may now go on.

  std::map<SubscriberId, Start> starting_;
  std::map<SubscriberId, std::deque<Wish>> wishes_;
  std::deque<Reading> waiting_;
  absl::flat_hash_map<uint64_t, Reading> running_;
  uint64_t last_job_ = 0;
  std::deque<Reading> finished_;
  size_t reading_bytes_ = 0;
  std::vector<SubscriberId> to_refresh_;
  Instant next_refresh_;
  Instant pushes_paid_until_;
  Spreader spreader_;
  Instant spread_at_;
  uint64_t messages_ = 0;  // Sent by then.
  size_t moves_ = 0;
};

}  // namespace larch::server
