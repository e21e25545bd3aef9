#include "consensus/members/layout.h"

#include <fmt/core.h>

#include <set>
#include <stdexcept>

#include "consensus/members/quorums.h"
#include "consensus/members/standby.h"

namespace larch::consensus {
namespace {

size_t count_of(const Membership& membership, Role role) {
  return std::ranges::count(membership.members, role, &Member::role);
}

std::set<std::string> sites_of(const Membership& membership, std::optional<Role> role = {}) {
  std::set<std::string> sites;
  for (const Member& member : membership.members) {
    if (member.role == role.value_or(member.role)) sites.insert(member.site);
  }
  return sites;
}

bool are_enough_without(const std::string& site, Enough enough, const Membership& membership) {
  // A change of roles may be under way, or held up.
  const auto is_elsewhere = [&](const Member& member) { return member.site != site; };
  return are_enough(enough, membership.reinstated(), is_elsewhere) &&
         are_enough(enough, goal_of(membership), is_elsewhere);
}

std::string misplaced_arbiter_in(const Membership& membership) {
  const std::set<std::string> sites = sites_of(membership, Role::voter);
  for (const Member& member : membership.members) {
    if (member.role != Role::arbiter || sites.size() != 2 || !sites.contains(member.site)) continue;
    return fmt::format(
        "with voters at two sites, an arbiter belongs at a third: server {} would be lost with {}",
        member.id.value, member.site);
  }
  return "";
}

std::string misplaced_tiebreaker_in(const Membership& membership) {
  for (const Member& member : membership.members) {
    if (member.role != Role::tiebreaker) continue;
    if (membership.format < kFormatOfTiebreakers) return "a tiebreaker needs `larch upgrade --confirm` first";
    if (!could_break_ties(membership, member))
      return fmt::format("a tiebreaker belongs at a site without data: server {} would be lost with {}",
                         member.id.value, member.site);
  }
  return "";
}

bool lacks_tiebreaker(const Membership& membership) {
  const std::set<std::string> with_voters = sites_of(membership, Role::voter);
  const auto is_promotable = [&](const Member& member) {
    const auto is_its_like = [&](const Member& other) {
      return other.has_store() && !other.is_new && other.site == member.site;
    };
    return !with_voters.contains(member.site) && std::ranges::count_if(membership.members, is_its_like) >= 2;
  };
  return std::ranges::any_of(membership.members, is_promotable) &&
         std::ranges::none_of(membership.members,
                              [&](const Member& member) { return could_break_ties(membership, member); });
}

}  // namespace

std::string flaw_in(const Membership& membership) {
  if (membership.members.size() > kMaxMembers)
    return fmt::format("a cluster has at most {} members", kMaxMembers);
  const size_t voters = count_of(membership, Role::voter);
  if (voters < 2) return "a cluster needs two voters, beside any arbiters and replicas";
  // They are as many while an arbiter is replaced.
  if (count_of(membership, Role::arbiter) > voters) return "a cluster can't have more arbiters than voters";
  return "";
}

std::string flaw_in_change(const Membership& from, const Membership& to) {
  if (std::string flaw = flaw_in(to); !flaw.empty()) return flaw;
  if (std::string flaw = misplaced_tiebreaker_in(to); !flaw.empty() && misplaced_tiebreaker_in(from).empty())
    return flaw;
  // The voters of a lost site must be free to become replicas.
  if (to.format >= kFormatOfTiebreakers && lacks_tiebreaker(to) && !lacks_tiebreaker(from) &&
      !from.spans_sites())
    return "a standby needs a server with the role tiebreaker, or an arbiter, at a third site";
  return misplaced_arbiter_in(from).empty() ? misplaced_arbiter_in(to) : "";
}

std::string flaw_in_founders(const Membership& founders) {
  const size_t votes = founders.voters();
  if (votes != 3 && votes != 5)
    return "a cluster is formed of 3 or 5 servers that vote, arbiters included, and any replicas and "
           "tiebreaker";
  if (std::string flaw = flaw_in_change({}, founders); !flaw.empty()) return flaw;
  const std::set<std::string> sites = sites_of(founders, Role::voter);
  if (!sites.contains(founders.preferred_site))
    return fmt::format("the preferred site, {}, has no voter", founders.preferred_site);
  if (sites.size() == 1 || count_of(founders, Role::arbiter) == 0) return "";
  for (const std::string& site : sites) {
    if (!are_enough_without(site, Enough::to_commit, founders))
      return fmt::format("site {} has most of the votes, so no arbiter could make up for its loss", site);
  }
  return "";
}

Membership goal_of(Membership membership) {
  for (Member& member : membership.members) {
    member.voter = has_vote(member.role) && !member.is_new;
    member.is_suspended = false;
  }
  return membership;
}

void prefer_a_site_with_a_voter(Membership& membership) {
  const auto voter = std::ranges::find(membership.members, Role::voter, &Member::role);
  if (voter != membership.members.end() &&
      !sites_of(membership, Role::voter).contains(membership.preferred_site))
    membership.preferred_site = voter->site;
}

Membership with_place(const Membership& membership, ServerId id, const Place& place) {
  const Member* found = membership.find(id);
  if (found == nullptr) throw std::invalid_argument(fmt::format("server {} is not a member", id.value));
  if (found->role != place.role && !(found->has_store() && has_store(place.role))) {
    throw std::invalid_argument(fmt::format(
        "an arbiter or tiebreaker has another kind of folder, so remove server {}, and add it again "
        "on an empty one",
        id.value));
  }
  Member member = *found;
  member.role = place.role;
  member.site = place.site;
  return membership.with(member);
}

Membership with_preferred_site(Membership membership, const std::string& site,
                               const std::vector<ServerId>& unsound) {
  membership.preferred_site = site;
  if (sites_of(membership, Role::voter).contains(site)) return membership;
  // Rounded up to an odd number of votes, or a move to two replicas and back would leave two voters.
  const size_t arbiters = count_of(membership, Role::arbiter);
  const size_t most = ((count_of(membership, Role::voter) + arbiters) | 1U) - arbiters;
  size_t heirs = 0;
  for (Member& member : membership.members) {
    if (member.role == Role::voter) member.role = Role::replica;
  }
  for (const bool takes_any : {false, true}) {
    for (Member& member : membership.members) {
      if (member.role != Role::replica || member.site != site || heirs == most ||
          (!takes_any && std::ranges::count(unsound, member.id) > 0))
        continue;
      member.role = Role::voter;
      ++heirs;
    }
  }
  if (heirs < 2)
    throw std::invalid_argument(fmt::format("site {} has neither a voter nor two replicas", site));
  return membership;
}

std::vector<std::string> outlook_of(const Membership& membership) {
  std::vector<std::string> lines;
  const std::set<std::string> sites = sites_of(membership);
  if (sites.size() < 2) return lines;
  for (const std::string& site : sites) {
    std::string_view fate = "the cluster stops, and the last writes may be lost";
    if (are_enough_without(site, Enough::to_commit, membership)) {
      fate = "the cluster goes on";
    } else if (are_enough_without(site, Enough::to_agree, membership)) {
      fate = "writes wait until its voters are made replicas";
    } else if (membership.spans_sites()) {
      fate = "the cluster stops, and a promotion or a forced election may give up the last writes";
    } else if (std::ranges::none_of(membership.members, [&](const Member& member) {
                 return member.has_store() && member.site != site;
               })) {
      fate = "only backups are left";
    }
    lines.push_back(fmt::format("If site {} is lost, {}.", site, fate));
  }
  if (lacks_tiebreaker(membership)) {
    lines.push_back(fmt::format(
        "There is no tiebreaker, so only `larch promote --last-resort` can replace a lost site. {} at a "
        "third "
        "site.",
        membership.format < kFormatOfTiebreakers ? "Confirm the upgrade, and add one" : "Add one"));
  }
  return lines;
}

}  // namespace larch::consensus
