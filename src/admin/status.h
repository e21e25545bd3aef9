#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/client.h"
#include "consensus/raft.h"
#include "consensus/rank.h"
#include "usage/board.h"

namespace larch::admin {

struct ServerStatus {
  ServerId id;
  std::string address;
  std::string role = "unreachable";
  bool reachable = false;
  bool verified = false;
  std::optional<bool> voter;  // By the leader's word; none if it is no member, or there is no leader.
  bool suspended = false;     // It counts as a voter here, but has no vote until it has caught up.
  // By the leader's word, or else the newest log's. None if it is no member.
  std::optional<consensus::Place> place;
  // It could help to commit a write now: it follows the leader, and the leader finds it close behind.
  bool sound = false;
  ServerId follows;
  Term term;
  bool lost_data = false;  // It knows that it did, and has not caught up since.
  Term last_term;
  Index first_index;
  Index last_index;
  std::vector<ServerId> known_members;  // By its own log.
  std::vector<ServerId> known_voters;
  consensus::Membership membership;  // Likewise, without addresses, passwords and marks.
  bool are_members_committed = false;
  bool knows_commit = true;
  bool takes_testimony = true;                // Release 0.10.0 doesn't.
  Term promotion;                             // The latest that it has heard of.
  Term finished_promotion;                    // The latest that it knows to have elected a leader.
  bool is_removed = false;                    // A member has told it so.
  bool missed_no_promotion = false;           // It can't have forgotten a fence.
  std::vector<consensus::Grantors> grantors;  // By its own log: the present ones, and any former.
  uint64_t start = 0;
  std::vector<wire::ServerAddress> unreached;  // Members that it dials in vain, and where.
  Index commit_index;
  Index applied_index;
  std::optional<uint64_t> lag;  // Entries that the leader has committed and this server has not applied.
  std::string advice;           // Or why it is unreachable.
  consensus::Remedy remedy = consensus::Remedy::none;
  std::map<std::string, uint64_t> counters;
  usage::Expiry expiry;  // Of its own certificate or an agent's, whichever is nearer.

  consensus::Rank rank() const { return {membership.promotion, last_term, last_index}; }  // Of its log.
  bool has_role(consensus::Role wanted) const { return place && place->role == wanted; }
  bool is_fenced() const { return role == "fenced"; }
  bool is_waiting() const { return role == "waiting"; }                 // Elected, but without a site lease.
  bool is_arbiter() const { return place && !has_store(place->role); }  // Or a tiebreaker.
};

struct ClusterStatus {
  ServerId leader;
  std::vector<ServerStatus> servers;
  std::string preferred_site;
  std::vector<std::string> outlook;  // What the loss of each site would do.
  consensus::Epochs epochs;

  const ServerStatus* find(ServerId id) const;
  Term latest_promotion() const;
  size_t voters() const;
  size_t verified_voters() const;
  size_t sound_voters() const;

  // There is a leader, and every voter has its vote, and is sound and close behind it. The site lease can
  // spare a server. The replicas come with the tiebreaker.
  bool whole(bool with_replicas = false) const;

  std::optional<std::chrono::seconds> backed_up() const;  // When the last finished backup began.
  usage::Expiry nearest_expiry() const;

  std::string to_text() const;
  std::string upkeep_as_text(std::chrono::microseconds now) const;  // Of backups and certificates.
  std::string outlook_as_text() const;
  std::string to_json() const;
};

// Advice, if `server` answers this tool at one address, and `caller` dials it in vain at another. Else empty.
std::string misplacement_of(const ServerStatus& server, const ServerStatus& caller);

// Who counts as the leader. One that waits for a second place serves nothing, but gives copies.
enum class Leading : uint8_t { serves, is_elected };

// From the result of Client::survey.
ClusterStatus summarize(const std::vector<Answer>& answers, Leading leading = Leading::serves);

}  // namespace larch::admin
