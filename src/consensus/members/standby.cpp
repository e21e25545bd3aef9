#include "consensus/members/standby.h"

#include <fmt/core.h>

#include <map>

#include "base/planted.h"
#include "consensus/members/tally.h"

namespace larch::consensus {
namespace {

template <class Test>
size_t stores_at(const Membership& membership, const std::string& site, Test test) {
  return std::ranges::count_if(membership.members, [&](const Member& member) {
    return member.site == site && member.has_store() && test(member);
  });
}

size_t stores_at(const Membership& membership, const std::string& site) {
  return stores_at(membership, site, [](const Member& /*member*/) { return true; });
}

size_t most_of(size_t stores) {
  return planted(Bug::promote_too_few) ? 2 : std::max<size_t>(2, stores / 2 + 1);
}

auto among(const std::vector<ServerId>& ids) {
  return [&ids](const Member& member) { return std::ranges::count(ids, member.id) > 0; };
}

}  // namespace

bool is_standby(const Membership& membership, const std::string& site) {
  const auto votes = [](const Member& member) { return member.role == Role::voter && member.is_seated(); };
  const bool is_alone = std::ranges::none_of(membership.members, [&](const Member& member) {
    return member.site != site && member.has_store() && member.is_seated();
  });
  return stores_at(membership, site, [](const Member& member) { return !member.is_new; }) >= 2 &&
         (stores_at(membership, site, votes) == 0 || !(is_alone || membership.spans_sites()));
}

bool could_break_ties(const Membership& membership, const Member& member) {
  return stores_at(membership, member.site) == 0;
}

Grantors grantors_of(const Membership& membership, ServerId tiebreaker) {
  std::map<std::string, std::vector<ServerId>> by_site;
  for (const Member& member : membership.members) {
    if (member.has_store() && !member.is_new) by_site[member.site].push_back(member.id);
  }
  Grantors grantors{tiebreaker};
  for (auto& [site, stores] : by_site) {
    if (stores.size() >= 2) grantors.sites.push_back(std::move(stores));
  }
  return grantors.sites.empty() ? Grantors{} : grantors;
}

Grantors standbys_of(const Membership& membership, ServerId id) {
  Grantors standbys = grantors_of(membership, {});
  std::erase_if(standbys.sites, [&](const std::vector<ServerId>& site) {
    return std::ranges::count(site, id) > 0 || !is_standby(membership, membership.find(site.front())->site);
  });
  return standbys;
}

std::string flaw_in_heirs(const Membership& membership, const std::string& site,
                          const std::vector<ServerId>& heirs) {
  if (stores_at(membership, site) < 2)
    return fmt::format("site {} does not have two servers with the data, and a write needs two", site);
  const size_t needed = most_of(stores_at(membership, site));
  if (stores_at(membership, site, among(heirs)) >= needed) return "";
  return fmt::format("site {} needs {} of its servers. Start more, on an empty folder if the disk is lost",
                     site, needed);
}

bool are_most_of_a_site(const Grantors& grantors, const std::vector<ServerId>& heirs) {
  const auto is_heir = [&](ServerId id) { return std::ranges::count(heirs, id) > 0; };
  return std::ranges::any_of(grantors.sites, [&](const std::vector<ServerId>& site) {
    return static_cast<size_t>(std::ranges::count_if(site, is_heir)) >= most_of(site.size());
  });
}

bool could_serve_alone(const Membership& membership, const std::vector<ServerId>& unfenced,
                       const std::string& site) {
  return could_be_quorum(membership.reinstated(), unfenced) ||
         std::ranges::any_of(membership.members, [&](const Member& member) {
           return member.site != site && flaw_in_heirs(membership, member.site, unfenced).empty();
         });
}

Membership promoted(const Membership& before, const std::vector<ServerId>& heirs) {
  Membership membership = before;
  membership.is_steady = false;
  for (Member& member : membership.members) {
    member.voter = among(heirs)(member);
    member.is_suspended = false;
    member.is_new = !member.voter;
    if (member.has_store()) member.role = member.voter ? Role::voter : Role::replica;
    if (member.voter) membership.preferred_site = member.site;
  }
  if (const ServerId tiebreaker = before.grantors.value.tiebreaker) {
    membership.grantors = {grantors_of(membership, tiebreaker)};
    membership.former_grantors = before.grantors;
  }
  return membership;
}

}  // namespace larch::consensus
