#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "agent/cache/cache.h"
#include "agent/counters.h"
#include "agent/door.h"
#include "agent/silences.h"
#include "agent/subscriber.h"
#include "agent/uplink/escrow_client.h"
#include "agent/uplink/uplink.h"
#include "usage/ledger.h"

namespace larch::agent {

struct Options {
  std::vector<wire::ServerAddress> servers;
  uint64_t seed = 0;               // Fresh randomness at each start: no two agents may draw the same epochs.
  size_t cache_bytes = 256 << 20;  // Zero turns the cache off.
  cache::LeaseTable table;         // Without one, clients get no copies.
  uint32_t piece_bytes = 3 << 10;  // About how much of a dictionary one write recalls.
  bool clients_spin = false;       // Else one that is woken ahead of its reply would only sleep again.
  std::string cluster;             // Its id. Without one, clients get no Greeting.
  std::optional<wire::Introduction> introduction;
  std::vector<Key> charts;                             // As in the Greeting.
  std::string (*name_of_user)(uint32_t id) = nullptr;  // For a transport whose peers have users.
};

// The logic of an agent: it carries all its clients on one attachment to the leader. It queues calls only at
// its Door. Without an attachment it drops what clients send, and with each new one it has them send it
// again. Only pings go ahead, right behind the Attach.
class Core final : public wire::Endpoint, private Uplink::Listener {
 public:
  Core(wire::Transport& transport, const Options& options);

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  // The clock may have missed some time.
  void on_pause(Instant now);
  // Takes leave of the leader, before the process ends.
  void shut_down(Instant now);
  const Counters& counters() const { return counters_; }
  usage::Ledger& ledger() { return ledger_; }
  // For tests, once all calls have ended. Each of these has a limit, so whatever is never forgotten uses it
  // up.
  std::string_view leftover() const;
  // For tests too: the ranges that it holds without a lease, and their position.
  LogPoint show_copy(std::vector<std::shared_ptr<const cache::Range>>& ranges);

 private:
  struct Client {
    wire::Route route;
    // Until each Resend is echoed, what arrives will be sent again. Dropping it keeps one copy in flight.
    size_t resends_unechoed = 0;
    // What it has added to the uplink's backlog during one spell of congestion.
    uint64_t spell = 0;
    size_t spell_bytes = 0;
    size_t largest_copy = 0;
    bool reads_room = false;
    bool follows = false;    // As in WantCopies.
    bool uses_door = false;  // It has followed, so it is an M process, with one call at a time.
    bool has_no_other_agent = false;
    Instant waits_since = kNever;  // For a Pong or an Opened, with no word from here.
    // Its last since the last attachment, and when that came.
    std::optional<wire::Ping> ping;
    Instant pinged_at;
    // The weight of each session's one Reads that the leader has yet to answer, and their sum.
    absl::flat_hash_map<SessionId, size_t> reading;
    size_t reading_bytes = 0;
  };

  void on_attaching(Instant now) override;
  void on_attached() override;
  void on_detached() override;
  bool wants_lease() override { return cache_ && cache_->wants_lease(); }
  bool needs_lease() override { return cache_ && cache_->needs_lease(); }
  void on_lease(Instant end) override;
  void on_server_message(Instant now, wire::Message&& message) override;

  void note_any_stall(Instant now);
  void on_new_rights();
  void send_releases();
  void reassure_clients(Instant now);
  void end_wait(wire::Route route, wire::Message& answer);
  Cache* cache_for(bool is_unleased);
  bool can_fetch(const Cache* cache) const;
  void fetch(const Cache& cache, wire::Reads&& reads);
  void fetch_ahead(Instant now, Cache* cache, const wire::Credentials& session);
  void fill_holes(Instant now, Cache* cache, const wire::Credentials& session);
  void on_subscribed_message(Instant now, wire::Message& message);
  Instant poll_subscriber(Instant now);
  void pass_on_answers(Instant now, wire::Message& message);
  void on_recall(Instant now, const wire::Recall& recall);
  bool is_idle() const;
  void on_receipt(const wire::Receipt& receipt);
  void pass_on_early_replies();
  void wake_ahead(wire::Route client);
  void on_leaders_reply(Instant now, wire::Message& message);
  void on_reply(wire::Message& message);
  void on_brought(const wire::Brought& brought);
  void pass_on_grant(std::optional<wire::Reply> grant);
  void on_answers(Instant now, wire::Message& message);
  void on_client_message(Instant now, Client& client, wire::Message& message);
  void on_ping_while_detached(Instant now, Client& client, wire::Ping&& ping);
  void hold_back(const Client& client, wire::Message&& call);
  void let_in(Instant now, Door::Call&& call);
  void name_sender(const Client& client, SignalJob& order) const;
  void on_request(Instant now, Client& client, wire::Message& message);
  void on_reads(Instant now, Client& client, wire::Message& message, bool has_waited = false);
  bool answer_from_cache(Instant now, Cache& cache, Client& client, const wire::Reads& reads);
  static void end_reading(Client& client, SessionId session);
  bool answer_by_guess(Instant now, Cache& cache, const wire::Reads& reads, const Guess& guess);
  bool admits(Client& client);
  bool admits_reads(Client& client, const wire::Reads& reads);
  void forward(Client& client, const wire::Message& message);
  void send_to(wire::Route route, wire::Message& message);
  void send_to(wire::Route route, wire::Message&& message) { send_to(route, message); }
  void dismiss(const Client& client, const std::string& reason);

  wire::Transport& transport_;
  std::string (*const name_of_user_)(uint32_t id);
  const wire::Greeting greeting_;
  const std::optional<wire::Introduction> introduction_;
  const cache::LeaseTable table_;
  const bool clients_spin_;
  Counters counters_;
  usage::Ledger ledger_;
  Uplink uplink_;
  EscrowClient escrow_{transport_, uplink_.servers()};
  Shelf shelf_{table_};
  Guesser guesser_;
  Door door_;
  Silences silences_;
  std::optional<Cache> cache_;  // The leased one.
  // These two need a table too.
  std::optional<Cache> copy_;
  std::optional<Subscriber> subscriber_;
  wire::Limited limited_;  // As the clients were told.
  std::map<wire::ConnectionId, Client> clients_;
  Instant distrust_until_;  // A lease that ends by then may have been asked for before a pause.
  Instant heard_at_;        // From the leader, or of it.
  LeaderClock leader_clock_;
  Instant now_;  // Of the last message.
  Instant next_reassurance_;
  Instant poll_due_ = kNever;
  uint64_t spell_ = 0;
  wire::ReadsId last_fetch_for_guess_{1ULL << 62};  // Apart from the tags of the cache's own.
  bool stopping_ = false;
};

}  // namespace larch::agent
