#pragma once

#include <map>
#include <memory>

#include "server/admin/admin_service.h"
#include "server/admin/commit_times.h"
#include "server/admin/lead_watch.h"
#include "server/admin/site_watch.h"
#include "server/directory_publisher.h"
#include "server/escrow/escrow_keeper.h"
#include "server/leader/leader_term.h"
#include "server/peers.h"
#include "server/relay/reach_watch.h"
#include "server/relay/relay.h"
#include "server/rights/bulk_reads.h"
#include "server/rights/warden.h"

namespace larch::server {

// A server's logic. It touches no socket, disk, clock or thread: the transport and the host do.
// poll() must follow every burst of calls, those from the host included.
class Core final : public wire::Endpoint {
 public:
  Core(consensus::Raft& raft, wire::Transport& transport, Host& host, const Options& options,
       const Resumed& resumed);

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  void on_written(Instant now, uint64_t sequence);
  void on_loaded(consensus::LoadId tag, std::vector<consensus::Entry> entries) {
    raft_.on_loaded(tag, std::move(entries));
  }
  void on_applied(Instant now, Applied&& applied);
  void on_preview(Preview&& preview);
  void on_scouted(Instant now, Scouting&& scouting);
  void on_read(ReadJobPtr job);
  Index stop_applying() { return raft_.stop_delivery(); }
  void on_snapshot_installed(Instant now, const Resumed& resumed);
  void on_caught_up(Instant now, const Resumed& resumed);  // In place of that. See CatchUp.
  void on_snapshot_failed(Instant now) { raft_.on_snapshot_failed(now); }

  // The clock may have missed some time.
  void on_pause(Instant now) {
    raft_.on_pause(now);
    publisher_.horizons().on_pause();
  }

  // If this server leads, it starts to pass the lead on.
  void transfer_leadership(Instant now, ServerId target = {});
  void announce_stop() { peers_.announce_stop(); }
  bool leads() const { return leader_ != nullptr; }
  const LeaderTerm* leader() const { return leader_.get(); }
  const Publisher& publisher() const { return publisher_; }
  const Counters& counters() const { return counters_; }
  Health health(Instant now) const;

 private:
  void dispatch(Instant now, wire::ConnectionId connection, wire::Role peer, wire::Message&& message);
  void serve_changes(wire::ConnectionId connection, const wire::WantChanges& wish);
  void from_server(Instant now, wire::ConnectionId connection, wire::Message&& message);
  void on_raft_frame(Instant now, wire::ConnectionId connection, const wire::RaftFrame& frame);
  void on_attach(Instant now, wire::Epoch epoch);
  void on_unreachable(Instant now, wire::ConnectionId connection, const wire::Unreachable& complaint);
  void on_relayed(Instant now, wire::ConnectionId connection, wire::Relayed& relayed);
  void turn_away(Instant now, wire::ConnectionId connection, const std::string& reason);
  void turn_away_revoked(Instant now, wire::ConnectionId connection);
  void expel(Instant now, const std::vector<Path>& revoked_paths);
  bool is_fit_to_read() const;
  void follow_raft(Instant now);
  void publish_directory(Instant now);
  void feed_applier(Instant now);
  void give_way_if_damaged(Instant now);
  void answer_probe(Instant now, wire::ConnectionId connection, wire::Role peer, wire::Probe&& probe);
  void watch_lead(Instant now);
  void tell_lease_holders(Instant now);
  void watch_sites(Instant now);
  Instant carry_out(Instant now, consensus::Effects effects);

  consensus::Raft& raft_;
  wire::Outbox transport_;
  Host& host_;
  const Options options_;
  Counters counters_;
  WallClocks clocks_{raft_.self(), options_};
  std::map<wire::ConnectionId, wire::Role> guests_;  // Every open connection but those with servers.
  Peers peers_;
  Gatekeeper gatekeeper_;
  Scribe scribe_{raft_, peers_, host_, gatekeeper_, clocks_};
  AppliedSessions sessions_;
  LatestWrites writes_;
  Relay relay_;
  SiteWatch site_watch_;
  Upgrades upgrades_{raft_, host_, options_.newest_format};
  AdminService admin_;
  EscrowKeeper keeper_{raft_, transport_, sessions_, counters_, clocks_};
  PaceMeter meter_{raft_, peers_, options_};
  Publisher publisher_;
  std::unique_ptr<LeaderTerm> leader_;
  LeadWatch lead_watch_{raft_, meter_};
  ReachWatch reach_watch_;
  InheritedHolders inherited_;
  CommitTimes commit_times_;
  DirectoryPublisher directory_{raft_, transport_, options_.machine};

  Index applied_;
  state::Counts counts_;
  uint32_t format_ = 0;
  BulkReads bulk_reads_{scribe_};
  Warden warden_{gatekeeper_, scribe_, counters_, sessions_, format_};
  uint64_t rights_changes_ = 0;
  size_t applying_bytes_ = 0;
  Instant next_complaint_;
  Instant next_try_to_give_way_;
};

}  // namespace larch::server
