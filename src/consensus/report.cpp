#include <fmt/core.h>

#include "consensus/members/layout.h"
#include "consensus/members/standby.h"
#include "consensus/raft_impl.h"

namespace larch::consensus {
namespace {

constexpr std::string_view kForcing =
    "The last resort is `larch member force-verified`, which first shows each disk and what could be lost.";

std::string listed(const std::vector<ServerId>& servers) {
  std::string text;
  for (const ServerId id : servers) text += fmt::format("{}{}", text.empty() ? "" : ", ", id.value);
  return text;
}

}  // namespace

Report RaftImpl::report(Instant now) const {
  const Membership& membership = log_.membership();
  const Advice advised = advice(now);
  Report report{.role = role_name(now),
                .term = term(),
                .leader = leader(),
                .first_index = log_.start().index + 1,
                .last_index = log_.last().index,
                .last_term = log_.last().term,
                .commit_index = known_commit(),
                .verified = verified(),
                .known_bad = trust_ == Trust::known_bad,
                .store = store_health(),
                .advice = advised.words,
                .remedy = advised.remedy,
                .format = membership.format,
                .changes = membership.changes.value,
                .logged_promotion = membership.promotion,
                .are_members_committed = log_.membership_index() <= known_commit(),
                .knows_commit = knows_commit_,
                .preferred_site = membership.preferred_site,
                .outlook = outlook_of(membership),
                .epochs = membership.epochs,
                .promotion = promotion(),
                .start = nonce_,
                .is_removed = is_removed_,
                .missed_no_promotion = missed_no_promotion_};
  report.grantors = {membership.grantors.value, membership.former_grantors.value};
  while (!report.grantors.empty() && !report.grantors.back().tiebreaker) report.grantors.pop_back();
  for (const Member& member : membership.members) {
    Report::Peer peer{member};
    if (const Leader* leader = leading()) {
      peer.match = member.id == self_ ? synced() : leader->followers.at(member.id).synced;
      peer.sound = is_sound(*leader, member.id);
    }
    report.members.push_back(peer);
  }
  return report;
}

std::string RaftImpl::role_name(Instant now) const {
  if (leading() != nullptr) return has_site_lease(*leading(), now) ? "leader" : "waiting";
  if (is_fenced()) return "fenced";
  if (!verified()) return "unverified";
  const Member* own = log_.membership().find(self_);
  if (own == nullptr) return "outsider";
  if (!has_vote(own->role) && !own->is_new) return std::string(name_of(own->role));
  if (!own->voter) return "learner";
  if (is_arbiter_) return "arbiter";
  return poll_ || std::holds_alternative<Candidate>(role_) ? "candidate" : "follower";
}

RaftImpl::Advice RaftImpl::advice(Instant now) const {
  if (disk_stalled())
    return {
        "A write to the log has stalled. This server leaves the lead to any that do better: check its "
        "disk."};
  if (leading() != nullptr && !has_site_lease(*leading(), now)) {
    const Membership& membership = log_.membership();
    const ServerId former = membership.former_grantors.value.tiebreaker;
    const ServerId tiebreaker = former ? former : membership.grantors.value.tiebreaker;
    return {
        fmt::format(
            "This server is elected, but serves nothing until a second place agrees. Reconnect the other "
            "site{} "
            "lost, and no other site was promoted, run `larch promote --last-resort`.",
            tiebreaker
                ? fmt::format(
                      ", or the tiebreaker, server {}, which can't agree alone after a reboot. If both are",
                      tiebreaker.value)
                : ". If it is"),
        Remedy::promotion};
  }
  const bool misses_lease = leading() != nullptr && leading()->lease_missed_since < now - options_.lease;
  if (misses_lease ||
      (!leader() && !has_damaged_store() && !is_arbiter_ && gave_way_at_ > now - options_.lease_patience)) {
    return {fmt::format(
        "The other servers' answers take over {} ms to reach this one, so as leader it answers reads late. "
        "Check the network between them{}.",
        options_.lease / 1ms, log_.membership().grantors.value.tiebreaker ? ", and to the other sites" : "")};
  }
  if (leading() != nullptr && leading()->timed.index && leading()->timed.index <= leading()->agreed &&
      leading()->timed.index > commit_ && leading()->timed.began < now - options_.vote_window) {
    return {
        "Writes wait, since no voter at a second site takes them. Bring one back, or go on at this site "
        "alone: "
        "`larch member set ID... --role replica`.",
        Remedy::second_site};
  }
  if (is_arbiter_ && short_of_space_ && !log_.membership().is_tiebreaker(self_)) {
    return {
        "This arbiter's disk is nearly full. It keeps all the log that a missing voter or site lacks: "
        "bring that "
        "back or replace it, or enlarge the disk."};
  }
  if (is_arbiter_ && leading() != nullptr)
    return {"This arbiter leads, and so requests wait, until a voter has its log."};
  if (fetch_ != Fetch::none) {
    return {fmt::format("This server{}, and is copying the leader's store or log, or another server's.",
                        has_damaged_store() ? "'s store is damaged" : " is too far behind for the log")};
  }
  if (is_removed_)
    return {"This server was removed from the cluster while it was away. Stop it, or add it again."};
  if (is_fenced() && leader()) return {"This server is joining the promoted site."};
  if (is_heir() && now < promote_at_ + 2 * options_.vote_window)
    return {"This server is being promoted, and waits for the old site's leases to end."};
  if (is_fenced()) {
    return {
        "A promotion has fenced this server, and it serves nothing until it hears the promoted site. If "
        "no "
        "site leads, run `larch promote` again.",
        Remedy::promotion};
  }
  if (has_damaged_store() && leader()) {
    return {fmt::format(
        "This server's store is {}. It will copy a sound one as soon as that leads. If no server has one, "
        "restore a backup.",
        store_lost_ ? "lost" : "damaged")};
  }
  if (leader() && verified() && short_of_space_) {
    return {
        "This server's disk is nearly full. While a quorum needs it, the database can't grow: kill some "
        "data, or enlarge the disk."};
  }
  if (leader()) {
    return {verified() ? ""
                       : "This server's disk may be out of date. It counts again once it has caught up."};
  }
  return advice_without_leader(now);
}

RaftImpl::Advice RaftImpl::advice_without_leader(Instant now) const {
  const Membership& membership = log_.membership();
  if (const Member* own = membership.find(self_); own != nullptr && own_seat() == nullptr) {
    return {
        fmt::format(
            "This {} hears no leader.{}", name_of(own->role),
            is_standby(membership, own->site) ? " If the voters' site is lost, run `larch promote`." : ""),
        is_standby(membership, own->site) ? Remedy::promotion : Remedy::none};
  }
  if (own_seat() == nullptr) {
    return {
        "This server knows of no cluster that it belongs to, and waits for a leader to call. "
        "If it is not a member, add it with `larch member add`."};
  }

  std::vector<ServerId> silent;
  std::vector<ServerId> bad;
  size_t answering = 0;
  size_t trusted = 0;
  for (const Member& member : membership.electors()) {
    const auto contact = contacts_.find(member.id);
    if (member.id != self_ &&
        (contact == contacts_.end() || contact->second.heard < now - options_.vote_window)) {
      silent.push_back(member.id);
      continue;
    }
    const Trust trust = member.id == self_ ? trust_ : contact->second.trust;
    if (trust == Trust::known_bad) bad.push_back(member.id);
    if (!membership.is_voter(member.id)) continue;
    ++answering;
    if (trust == Trust::verified) ++trusted;
  }
  if (const ServerId founder = silent_founder(); founder && answering >= membership.quorum()) {
    return {fmt::format(
        "The voters are new, and can't ask server {} whether this cluster has had data. Start or reconnect "
        "it.",
        founder.value)};
  }
  if (trusted >= membership.vouchers() && answering >= membership.quorum()) return {};
  if (const Member* ahead = membership.find(server_with_newer_log());
      ahead != nullptr && !ahead->is_elector()) {
    if (!ahead->has_store()) {
      return {fmt::format(
          "The tiebreaker, server {}, has seen a newer log than this one. Start the servers that have it, or "
          "if "
          "their data is lost, promote the standby or restore a backup.",
          ahead->id.value)};
    }
    return {fmt::format("Server {} has a newer log than this one. Start the servers that voted with it, or "
                        "if their data is "
                        "lost, run `larch {}`.",
                        ahead->id.value,
                        is_standby(membership, ahead->site) ? "promote --site " + ahead->site
                                                            : "backup --allow-stale"),
            is_standby(membership, ahead->site) ? Remedy::promotion : Remedy::none};
  }
  if (could_be_quorum(membership, bad)) {
    return {fmt::format("Servers {} have lost data, and may have held the only copies of some writes, so no "
                        "leader can be "
                        "elected. Bring back their disks, or restore a backup. {}",
                        listed(bad), kForcing),
            Remedy::forcing};
  }
  if (silent.empty()) return {};
  const auto answers = [&](const Member& member) { return std::ranges::count(silent, member.id) == 0; };
  if (answering < membership.quorum() && are_enough(Enough::to_agree, membership.reinstated(), answers)) {
    return {
        fmt::format(
            "A server that was silent for long has no vote yet, so too few answer. Start or reconnect these, "
            "with an "
            "empty folder if the disk is lost: {}. {}",
            listed(silent), kForcing),
        Remedy::forcing};
  }
  if (answering < membership.quorum()) {
    return {fmt::format("Too few servers answer to elect a leader. Start or reconnect these: {}.{}",
                        listed(silent),
                        membership.is_in_a_swap()
                            ? " Or finish the move with `larch promote`, which loses no write if it "
                              "reaches both sites."
                            : ""),
            membership.is_in_a_swap() ? Remedy::end_of_move : Remedy::none};
  }
  return {fmt::format("Too few servers can prove that their disks are current, so an election needs all of "
                      "them. Start or "
                      "reconnect these, with an empty folder if the disk is lost: {}. {}",
                      listed(silent), kForcing),
          Remedy::forcing};
}

}  // namespace larch::consensus
