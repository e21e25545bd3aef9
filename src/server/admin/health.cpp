#include "server/admin/health.h"

#include <nlohmann/json.hpp>

namespace larch::server {

std::vector<Health::Figure> Health::figures() const {
  uint64_t voters = 0;
  Index slowest = raft.commit_index;
  for (const consensus::Report::Peer& peer : raft.members) {
    if (!peer.member.is_seated()) continue;
    ++voters;
    slowest = std::min(slowest, peer.match);
  }
  return {
      {"reads_total", "Reads answered as leader.", counters.reads},
      {"requests_total", "Writes and lock calls received as leader.", counters.requests},
      {"refusals_total", "Messages refused as retryable because of load.", counters.refusals},
      {"denials_total", "Reads and requests that an agent's rights did not permit.", counters.denials},
      {"entries_total", "Log entries proposed.", counters.entries},
      {"entries_applied_total", "Entries that this server proposed, and that applied.",
       counters.entries_applied},
      {"entry_wait_us_total", "Entries' time from proposal until applied.", counters.entry_wait_us},
      {"cache_hits_total", "Reads that agents report having answered themselves.", counters.cache_hits},
      {"fills_total", "Ranges given to agents.", counters.fills},
      {"fills_declined_total", "Ranges read but not given to an agent.", counters.fills_declined},
      {"mends_total", "Recalled ranges given back as the writes since.", counters.mends},
      {"ranges_retired_total", "Old ranges recalled to make room for new ones.", counters.ranges_retired},
      {"requests_warmed_total", "Requests whose keys were read before they were logged.",
       counters.requests_warmed},
      {"fill_bytes_total", "Bytes of ranges sent to agents.", counters.fill_bytes},
      {"subscriptions_total", "Times that an agent began to take its news from this server.",
       counters.subscriptions},
      {"subscribers_sent_away_total",
       "Times that an agent was asked to take its news from a server with more room.",
       counters.subscribers_sent_away},
      {"ranges_resumed_total", "Ranges that agents kept when they came here for their news.",
       counters.ranges_resumed},
      {"news_total", "Messages of news sent to agents.", counters.news},
      {"news_pushed_total", "Messages of news that were sent in no answer.", counters.news_pushed},
      {"news_updates_total", "Writes sent to agents as news.", counters.news_updates},
      {"news_drops_total", "Ranges that agents lost, since a write was too large or their link was behind.",
       counters.news_drops},
      {"unleased_answers_total", "Read messages answered for agents that take news.", counters.news_answers},
      {"unleased_reads_declined_total",
       "Read messages of agents that take news, which were left to the leader.",
       counters.news_reads_declined},
      {"heartbeats_total", "Heartbeats of agents, received as leader.", counters.heartbeats},
      {"recalls_total", "Recalls sent to agents.", counters.recalls},
      {"recalls_lapsed_total", "Recalls not awaited, since the lease had lapsed.", counters.recalls_lapsed},
      {"recalls_ahead_total", "Recalls made for a lock, ahead of its writes.", counters.recalls_ahead},
      {"rescues_total", "Agents called back from a silent follower.", counters.rescues},
      {"early_grants_total", "Locks granted as their unlocks arrived.", counters.early_grants},
      {"receipts_total", "Requests vouched for as leader, ahead of their commit.", counters.receipts},
      {"deposits_total", "Requests kept in escrow as a follower.", counters.deposits},
      {"deposits_refused_total", "Requests kept out of escrow, by a conflict or for want of room.",
       counters.deposits_refused},
      {"reads_behind_receipts_total", "Read messages that waited for a logged write to commit.",
       counters.reads_behind_receipts},
      {"transactions_total", "Transactions received as leader, each try counting.", counters.transactions},
      {"conflicts_total", "Transactions refused since what they read was written.", counters.conflicts},
      {"transactions_too_old_total", "Transactions refused since their reads could not be checked.",
       counters.transactions_too_old},
      {"late_runs_total", "M runs refused since the second that they had read was over.", counters.late_runs},
      {"claims_total", "Turns given to transactions that had lost.", counters.claims},
      {"claims_expired_total", "Transactions' turns that ran out unused.", counters.claims_expired},
      {"writes_behind_claims_total", "Writes that waited for a transaction's turn to end.",
       counters.writes_behind_claims},
      {"terms_led_total", "Elections won.", counters.terms_led},
      {"quick_starts_total",
       "Terms in which this server had no cache lease to wait out, since every holder came to it.",
       counters.quick_starts},
      {"leads_given_up_total",
       "Times that this server began to hand over because another would serve far better.",
       counters.leads_given_up},
      {"snapshots_total", "Rebuilds from another server's files.", counters.snapshots},
      {"expiries_total", "Sessions ended by expiry while this server led.", counters.expiries},
      {"expired_sessions", "Sessions ended by expiry, since the cluster was formed.", counts.expiries},
      {"sessions", "Open sessions.", counts.sessions},
      {"locks", "Locks held.", counts.locks},
      {"lock_waits", "Requests waiting for a lock.", counts.waits},
      {"oldest_lock_ms", "Age of the oldest lock.", static_cast<uint64_t>(counts.oldest_lock / 1ms)},
      {"views", "Views kept for walks.", counts.views},
      {"session_table_percent", "How full the table of sessions is.", counts.percent_full.sessions},
      {"lock_table_percent", "How full the table of locks is, by the nearest of its limits.",
       counts.percent_full.locks},
      {"view_table_percent", "How full the table of views is.", counts.percent_full.views},
      {"merge_table_percent", "How full the table of large merges and kills in progress is.",
       counts.percent_full.merges},
      {"part_table_percent", "How full the room for large transactions on their way in is.",
       counts.percent_full.parts},
      {"archive_table_percent", "How full the table of archives is.", 100 * archives / state::kMaxArchives},
      {"rights_table_percent", "How full the table of certificates with new rights is.",
       100 * certificates_with_rights / state::SetRights::kMostCertificates},
      {"backup_timestamp_seconds", "When the last finished backup began; 0 if there is none.",
       static_cast<uint64_t>(backed_up / 1s)},
      {"agents", "Agents attached to this leader.", load.agents},
      {"relayed_agents", "Agents attached to this leader through a follower.", load.relayed_agents},
      {"subscribers", "Agents that take their news from this server.", load.subscribers},
      {"ranges", "Ranges that agents hold from this server.", load.ranges},
      {"held_requests", "Writes waiting for recalls.", load.held_requests},
      {"reads_in_progress", "Read messages not yet answered.", load.reads},
      {"is_leader", "1 on the leader.", raft.role == "leader" && !is_arbiter},
      {"is_arbiter", "1 on an arbiter or a tiebreaker, which applies nothing.", is_arbiter},
      {"epoch", "Rises with each restore, forced election and promotion.", raft.epochs.current().number},
      {"store_health", "0 if the store is sound, 1 if it is damaged, and 2 if there is none.",
       static_cast<uint64_t>(raft.store)},
      {"term", "Rises with each election.", raft.term.value},
      {"commit_index", "The last entry known to be committed.", raft.commit_index.value},
      {"applied_index", "The last entry applied.", applied.value},
      {"format", "The format of the replicated state; 0 until an entry has applied.", format},
      {"newest_format", "The newest format that this release could use.", kNewestFormat},
      {"archives", "Folders that follow the log.", archives},
      {"archive_age_ms", "Age of the last entry in the archive that lags most.",
       static_cast<uint64_t>(archive_age / 1ms)},
      {"replica_lag_ms", "On the leader, the age of the oldest commit that some replica's disk lacks.",
       static_cast<uint64_t>(replica_lag / 1ms)},
      {"voters", "Members that vote.", voters},
      {"slowest_voter_index", "On the leader, the last entry on every voter's disk.", slowest.value},
  };
}

std::string Health::to_json() const {
  nlohmann::json status = {
      {"id", id.value},
      {"role", raft.role},
      {"term", raft.term.value},
      {"leader", raft.leader.value},
      {"first_index", raft.first_index.value},
      {"last_index", raft.last_index.value},
      {"commit_index", raft.commit_index.value},
      {"applied_index", applied.value},
      {"last_term", raft.last_term.value},
      {"lost_data", raft.known_bad},
      {"verified", raft.verified},
      {"advice", raft.advice.empty() || (raft.is_removed && !reminder.empty()) ? reminder : raft.advice},
      {"remedy", raft.remedy},
      {"members_format", raft.format},
      {"members_changes", raft.changes},
      {"members_committed", raft.are_members_committed},
      {"knows_commit", raft.knows_commit},
      {"logged_promotion", raft.logged_promotion.value},
      {"promotion", raft.promotion.value},
      {"finished_promotion", finished_promotion.value},
      {"removed", raft.is_removed},
      {"start", raft.start.value},
      {"missed_no_promotion", raft.missed_no_promotion},
      {"preferred_site", raft.preferred_site},
      {"outlook", raft.outlook},
      {"newest_format", state::kNewestFormat},
      {"expiry", {{"time", expiry.time.count()}, {"certificate", expiry.certificate}}},
      {"members", nlohmann::json::array()}};
  for (const consensus::Report::Peer& peer : raft.members) {
    status["members"].push_back({{"id", peer.member.id.value},
                                 {"address", peer.member.address},
                                 {"voter", peer.member.is_seated()},
                                 {"suspended", peer.member.is_suspended},
                                 {"new", peer.member.is_new},
                                 {"role", name_of(peer.member.role)},
                                 {"site", peer.member.site},
                                 {"sound", peer.sound},
                                 {"match_index", peer.match.value}});
  }
  for (const consensus::Grantors& grantors : raft.grantors) {
    nlohmann::json sites = nlohmann::json::array();
    for (const std::vector<ServerId>& site : grantors.sites) {
      nlohmann::json& ids = sites.emplace_back();
      for (const ServerId store : site) ids.push_back(store.value);
    }
    status["grantors"].push_back({{"tiebreaker", grantors.tiebreaker.value}, {"sites", std::move(sites)}});
  }
  for (const consensus::Epoch& epoch : raft.epochs.all) {
    status["epochs"].push_back({{"number", epoch.number},
                                {"cause", epoch.cause},
                                {"follows", epoch.follows.value},
                                {"term", epoch.term.value}});
  }
  for (const wire::ServerAddress& member : unreached)
    status["unreached"].push_back({{"id", member.id.value}, {"address", member.address}});
  for (const Figure& figure : figures()) status["counters"][std::string(figure.name)] = figure.value;
  return status.dump();
}

}  // namespace larch::server
