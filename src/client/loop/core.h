#pragma once

#include <unordered_map>

#include <list>
#include <map>
#include <memory>
#include <queue>
#include <random>
#include <vector>

#include "base/backoff.h"
#include "client/async_client.h"
#include "client/loop/busy_list.h"
#include "client/loop/shared_copies.h"
#include "client/session_handle.h"
#include "rights/rights.h"
#include "usage/waits.h"
#include "wire/transport.h"

namespace larch::client {

// No callback starts later than this in a turn of the loop, since pings leave only between turns. It is
// also less than the margin by which a session doubts its lease early, so only a slow callback delays a
// doubt.
inline constexpr Duration kLongestTurn = 50ms;

// What the core needs of its process, real or simulated, between events.
class Host {
 public:
  virtual ~Host() = default;
  virtual Instant now() = 0;
  // The time since the last call that now() may have failed to count.
  virtual Duration uncounted(Instant /*now*/) { return {}; }
  virtual void wake() = 0;               // Asks for a poll soon, but not inside this call.
  virtual void check_process() const {}  // Throws in a forked child.
  // That of the agent which has just been connected. Without one, every read goes to the agent.
  virtual cache::LeaseTable lease_table(wire::ConnectionId /*connection*/) { return {}; }
  virtual usage::Wills* wills() { return nullptr; }
};

// The logic of a client: one connection to an agent, the pings of all its sessions, and their turns to run.
// It sends and calls back only from poll(). It must outlive its handles.
// It judges no lease by the time that an event brings, which may be from before a callback or a mutex.
class Core final : public wire::Endpoint {
 public:
  // `owner` is for sessions that name none. `seed` makes the sessions' secrets, so it must be unguessable.
  Core(wire::Transport& transport, Host& host, ClientOptions options, wire::Owner owner, uint64_t seed);
  ~Core() override;

  std::unique_ptr<SessionHandle> open(SessionOptions options = {});
  // Whether any session is open, or has yet to finish closing.
  bool has_sessions() const { return !sessions_.empty(); }

  // Whether any has deferred writes to carry through, for which no caller is waiting.
  bool has_batches() const { return batches_ > 0; }

  // For the agent's metrics. It goes with the next ping, or after hurry_counts() with the next poll.
  void count(wire::RunCount count) { run_counts_.add(std::move(count)); }
  void count(usage::Wait wait, Duration took) { waits_.record(wait, took); }
  void hurry_counts() { counts_are_due_ = true; }

  // For a program whose reads have floors. What it tells the agent goes with the next poll.
  Progress progress() { return copies_.progress(); }  // Any thread may ask.
  void set_following(bool follows);
  void ask_for_news(const Floor& floor);

  bool is_closing_sessions() const;  // That their programs have let go.
  bool is_limited() const { return is_limited_.load(std::memory_order_relaxed); }  // Any thread may ask.
  wire::Grain grain() const { return grain_.load(std::memory_order_relaxed); }     // Of the last Reply.
  const BusyList& busy_counters() const { return busy_counters_; }                 // Likewise.
  // Of any ping, or none. Any thread may ask.
  Duration quickest_trip() const { return quickest_trip_.load(std::memory_order_relaxed); }
  // When the stamp came by which a commit's deadline is worked out, or kNever. Any thread may ask.
  Instant stamped_at() const { return stamped_at_.load(std::memory_order_relaxed); }
  // Whether commits can have deadlines. An agent that has just been reached may yet have to show that again.
  bool has_had_stamp() const { return has_had_stamp_; }
  Duration in_recalls() const {
    return in_recalls_.load(std::memory_order_relaxed);
  }  // Of all requests so far.
  bool foresees_refusal(const auto& call) const { return rights_ && rights_->refusal_of(call); }

  // A turn moves few bytes, so slow turns would keep a ping or its answer behind large messages for a lease.
  // After one, the link has a turn if either is held up. Callbacks wait for its end, except for doubts.
  void note_callbacks(Instant began);
  Instant link_turn_ends(Instant now) const;  // Or when to ask again.

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

 private:
  friend class Session;

  struct SentPing {
    Instant sent;
    std::vector<SessionId> sessions;
    std::vector<std::pair<SessionId, uint64_t>> visits;  // The number of the last that it has of each.
  };
  using Timer = std::pair<Instant, uint64_t>;  // When, and the session's nonce.

  // For sessions.
  Instant now();  // By which leases may be judged.
  bool turn_is_over() { return now() >= turn_ends_; }
  void schedule(Session& session);
  void set_timer(const Session& session, Instant when) { timers_.emplace(when, session.nonce()); }
  void expect_doubt(Instant when) { doubt_at_ = std::min(doubt_at_, when); }
  bool can_send(Session& session);  // If not, the session runs again when it can.
  void send(const wire::Message& message) { transport_.send(connection_, message); }
  void report_usage(Instant now, Session* only = nullptr);
  bool takes_signals() const { return options_.on_signal != nullptr; }
  std::string trouble() const;  // Why calls go unanswered.
  void expect_to_hear(Instant now) { unheard_since_ = std::min(unheard_since_, now); }

  void set_rights(std::string_view text) {
    is_limited_ = (rights_ = Rights::of(text)) != nullptr;
    copies_.set_rights(mark_of(rights_));
  }
  void note_any_pause(Instant now);
  void on_opened(Instant now, const wire::Opened& opened);
  void on_greeting(wire::Greeting&& greeting);
  void on_pong(Instant now, const wire::Pong& pong);
  void on_signals(const wire::Pong::Signals& sent);
  Session* find(SessionId id);
  Session* find(uint64_t nonce);

  void send_wishes();
  void keep_connected(Instant now);
  void disconnect(Instant now);
  void resend_everything(Instant now);
  void ping(Instant now);
  wire::Ping new_ping(Instant now);
  std::vector<wire::Ping> pings_of_notes(Instant now);
  void report_doubts(Instant now);
  void run_sessions(Instant now);
  Instant next_deadline(Instant now) const;

  wire::Transport& transport_;
  Host& host_;
  const ClientOptions options_;
  const wire::Owner owner_;
  std::mt19937_64 random_;

  size_t agent_ = 0;               // Which of the options' agents is in use.
  wire::ConnectionId connection_;  // Open, or being dialled.
  bool connected_ = false;
  std::string close_reason_;
  std::string cluster_;                      // From the last Greeting.
  std::list<usage::ChartRoots> all_charts_;  // Of each Greeting, since a reading thread may be using any.
  std::atomic<const usage::ChartRoots*> charts_ = nullptr;
  RightsPtr rights_;  // The agent's.
  std::atomic<bool> is_limited_ = false;
  LeaderClock leader_clock_;
  bool has_had_stamp_ = false;
  std::atomic<wire::Grain> grain_ = 0;
  BusyList busy_counters_;
  std::atomic<Instant> stamped_at_ = kNever;
  std::atomic<Duration> quickest_trip_{};
  std::atomic<Duration> in_recalls_{};
  Instant dial_at_;
  Backoff dial_backoff_{4ms, 250ms};
  Instant unheard_since_ = kNever;  // The oldest Ping or Open since the cluster was last heard.
  size_t resends_to_echo_ = 0;
  SharedCopies copies_;
  bool follows_ = false;
  bool must_want_copies_ = false;
  std::optional<Floor> wanted_news_;
  wire::RunCounts run_counts_;
  usage::Waits waits_;  // Since the last report.
  bool counts_are_due_ = false;

  std::map<uint64_t, std::unique_ptr<Session>> sessions_;  // By nonce.
  std::unordered_map<SessionId, Session*> by_id_;
  std::vector<Session*> runnable_;  // A session isn't removed while it is here.
  std::vector<Session*> running_;
  std::vector<uint64_t> congested_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  Instant turn_ends_;
  Instant link_turn_limit_;
  wire::PingId ping_before_slow_turn_;
  Instant doubt_at_ = kNever;  // No session has a doubt to report before this.
  bool poll_due_ = false;
  size_t batches_ = 0;

  bool pings_in_step_ = false;
  Instant ping_at_;
  wire::PingId last_ping_;
  std::map<wire::PingId, SentPing> pings_;
  std::map<SessionId, wire::SignalCounts> signals_;  // That the program has had.
};

}  // namespace larch::client
