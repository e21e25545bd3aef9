#include "consensus/members/standby.h"

#include <fmt/core.h>

#include <functional>

#include "base/planted.h"
#include "consensus/members/quorums.h"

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

size_t heirs_needed(const Membership& membership, const std::string& site) {
  return std::max<size_t>(2, stores_at(membership, site) / 2 + 1);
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

bool is_main_site(const Membership& membership, const std::string& site) {
  const Membership seated = membership.reinstated();
  if (!seated.spans_sites())
    return !is_standby(seated, site) && stores_at(seated, site, std::mem_fn(&Member::voter)) > 0;
  return are_enough(Enough::to_agree, seated, [&](const Member& member) { return member.site == site; });
}

std::string flaw_in_promotion(const Membership& membership, const std::string& site,
                              const std::vector<ServerId>& heirs, const std::vector<ServerId>& off) {
  const size_t needed = planted(Bug::promote_too_few) ? 2 : heirs_needed(membership, site);
  if (stores_at(membership, site) < 2)
    return fmt::format("site {} does not have two servers with the data, and a write needs two", site);
  if (stores_at(membership, site, among(heirs)) < needed) {
    return fmt::format("site {} needs {} of its servers. Start more, on an empty folder if the disk is lost",
                       site, needed);
  }
  if (is_standby(membership, site) || planted(Bug::promote_the_unasked)) return "";
  std::set<ServerId> answering;
  for (const Member& member : membership.members) {
    if (!among(off)(member)) answering.insert(member.id);
  }
  if (are_enough(Enough::to_commit, membership.reinstated(), among(off)) ||
      std::ranges::any_of(doubtful_sites(membership, answering),
                          [&](const std::string& other) { return is_standby(membership, other); })) {
    return fmt::format(
        "the servers that don't answer could restart, and go on without asking site {}. Start more of them, "
        "on an empty folder if the disk is lost",
        site);
  }
  // So whoever promotes another site need not wonder whether this one was.
  for (const Member& member : membership.members) {
    if (!is_main_site(membership, site) || member.site == site || member.is_new || !member.has_store() ||
        !among(off)(member))
      continue;
    return fmt::format(
        "site {} has most of the votes, so server {} must hear of its promotion. Start that, on an empty "
        "folder "
        "if the disk is lost. Or go on without a promotion, as `larch status` advises",
        site, member.id.value);
  }
  return "";
}

std::set<std::string> doubtful_sites(const Membership& membership, const std::set<ServerId>& unaware) {
  const auto may_know = [&](const Member& member) { return !unaware.contains(member.id); };
  const Membership seated = membership.reinstated();
  // A site of voters is promoted only by fencing one of any servers that could commit. But fewer can elect a
  // leader, and then take that site's votes away.
  const bool may_have_missed_a_fence =
      membership.spans_sites() && !are_enough(Enough::to_commit, seated, std::not_fn(may_know));
  std::set<std::string> sites;
  for (const Member& member : membership.members) {
    const auto is_elsewhere = [&](const Member& other) { return other.site != member.site; };
    const bool can_be_spared =
        is_standby(membership, member.site) ||
        (may_have_missed_a_fence && are_enough(Enough::to_agree, seated, is_elsewhere));
    if (can_be_spared &&
        stores_at(membership, member.site, may_know) >= heirs_needed(membership, member.site))
      sites.insert(member.site);
  }
  return sites;
}

Membership promoted(const Membership& before, const std::vector<ServerId>& heirs) {
  const bool was_standby = std::ranges::any_of(before.members, [&](const Member& member) {
    return among(heirs)(member) && is_standby(before, member.site);
  });
  Membership membership = before;
  membership.is_steady = false;
  for (Member& member : membership.members) {
    member.voter = among(heirs)(member);
    member.is_suspended = false;
    const bool was_main = was_standby && !is_standby(before, member.site);
    member.is_new = !member.voter && (member.is_new || !member.has_store() || was_main);
    if (member.has_store()) member.role = member.voter ? Role::voter : Role::replica;
    if (member.voter) membership.preferred_site = member.site;
  }
  return membership;
}

}  // namespace larch::consensus
