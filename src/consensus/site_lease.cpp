#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/members/standby.h"
#include "consensus/raft_impl.h"

// Invariant: once a promoted site has served, no leader from before that promotion commits or has a lease.
//
// 1. A leader does either only within a site lease, which Grantors give by answering it.
// 2. A promotion fences one of any grantors that would do, and then waits out what they have granted.
// 3. A server that may have forgotten a fence grants nothing alone. It counts again once the others have
//    granted a lease since it started. Heirs are fenced first, so no forgotten fence is missed that way.
// 4. Grantors change in two entries. The former ones are needed too until they have stored the first, so a
//    promotion that goes by them hears of the change.
// 5. The last resort fences the old site's servers, or finds them off. So a leader needs a server that has
// run
//    ever since a leader served, or else one answer from the tiebreaker, or from half of every standby.
// 6. Before the last resort drops the grantors, every third place that answers withdraws its word.
namespace larch::consensus {

// Counts only those that have the log up to `through`.
Instant RaftImpl::granted_by(const Grantors& grantors, const Leader& leader, Index through) const {
  if (!grantors.tiebreaker) return kNever;
  const auto grant_of = [&](ServerId id) {
    if (id == self_) return Grant{synced() >= through ? now_ : kLongAgo, missed_no_promotion_};
    const auto found = leader.followers.find(id);
    return found != leader.followers.end() && found->second.synced >= through ? found->second.grant : Grant{};
  };
  const Grant tiebreakers = grant_of(grantors.tiebreaker);
  const Instant by_sure_sites = grantors.reached_by_sites(kNever, [&](ServerId id) {
    const Grant grant = grant_of(id);
    return grant.is_sure || is_at_own_site(id) || planted(Bug::trust_a_forgetful_site) ? grant.from
                                                                                       : kLongAgo;
  });
  if (tiebreakers.is_sure || planted(Bug::trust_a_forgetful_tiebreaker))
    return std::max(tiebreakers.from, by_sure_sites);
  // After a power cut everywhere nobody is sure. But two places would both have to have lost a fence.
  const Instant by_any_sites = grantors.reached_by_sites(kNever, [&](ServerId id) {
    const Grant grant = grant_of(id);
    return grant.has_lost_data && tiebreakers.has_lost_data ? kLongAgo : grant.from;
  });
  return std::max(by_sure_sites, std::min(tiebreakers.from, by_any_sites));
}

bool RaftImpl::is_at_own_site(ServerId id) const {
  const Member* own = log_.membership().find_any(self_);
  const Member* other = log_.membership().find_any(id);
  return own != nullptr && other != nullptr && own->site == other->site;
}

bool RaftImpl::missed_no_last_resort(const Leader& leader) const {
  const auto ran_all_along = [](const auto& each) { return each.second.ran_since_serving; };
  if (ran_since_serving_ || std::ranges::any_of(leader.followers, ran_all_along)) return true;
  // A fenced server's answer never gets this far, but one that has lost its disk has lost its fence too.
  const auto first_heard = [&](ServerId id) {
    const Progress& progress = leader.followers.at(id);
    return progress.nonce && !progress.grant.has_lost_data ? progress.first_heard : kLongAgo;
  };
  const ServerId tiebreaker = log_.membership().grantors.value.tiebreaker;
  return standbys_of(log_.membership(), self_).reached_by_sites(kNever, first_heard) != kLongAgo ||
         tiebreaker == self_ ||
         (leader.followers.contains(tiebreaker) && first_heard(tiebreaker) != kLongAgo) ||
         planted(Bug::restart_without_standby);
}

void RaftImpl::extend_site_lease(Leader& leader) {
  const Membership& membership = log_.membership();
  const Instant from = std::min(granted_by(membership.grantors.value, leader),
                                granted_by(membership.former_grantors.value, leader));
  if (!missed_no_last_resort(leader)) return;
  if (from > paused_at_) leader.granted_from = std::max(leader.granted_from, from);
  if (!has_site_lease(leader, now_)) return;
  ran_since_serving_ = true;
  if (verified()) missed_no_promotion_ = true;
}

Instant RaftImpl::site_lease_until(const Leader& leader) const {
  if (leader.granted_from == kNever || planted(Bug::serve_without_site_lease)) return kNever;
  return leader.granted_from > paused_at_ ? leader.granted_from + options_.site_lease : kLongAgo;
}

Instant RaftImpl::lease_until() const {
  const Instant lease = leading() != nullptr ? leading()->lease : kLongAgo;
  return lease > paused_at_ + options_.lease ? lease : kLongAgo;
}

// An heir must run from its fence until the election. So one that has restarted sooner has forgotten no
// promotion that can finish.
bool RaftImpl::may_vouch_for(const Leader& leader, ServerId id) const {
  const Progress& progress = leader.followers.at(id);
  const bool was_never_promoted =
      !log_.membership().is_arbiter(id) &&
      progress.forerunner_granted > progress.first_heard - shortened_for_drift(options_.promotion_wait);
  return is_at_own_site(id) || leader.granted_from >= progress.first_heard || was_never_promoted ||
         planted(Bug::vouch_without_site_lease);
}

// A standby that has been silent for long gives no lease, so a reboot of the tiebreaker would stop the
// voters.
bool RaftImpl::has_left(const Leader& leader, const std::vector<ServerId>& site) const {
  const Membership& membership = log_.membership();
  const std::string& name = membership.find(site.front())->site;
  if (is_at_own_site(site.front()) || !is_standby(membership, name)) return false;
  const bool is_grantor = std::ranges::any_of(membership.grantors.value.sites, [&](const auto& stores) {
    return std::ranges::find_first_of(stores, site) != stores.end();
  });
  const Instant heard = Grantors{.sites = {site}}.reached_by_sites(kNever, [&](ServerId id) {
    return is_grantor ? last_sign_of(leader, id) : leader.followers.at(id).last_reply;
  });
  return heard <= now_ - options_.suspension;
}

Grantors RaftImpl::wanted_grantors(const Leader& leader, const Membership& membership) const {
  const ServerId present = membership.grantors.value.tiebreaker;
  const auto rank = [&](const Member& member) {
    const bool is_ready = member.id == present || (!member.is_new && is_sound(leader, member.id));
    return std::tuple(is_ready && could_break_ties(membership, member), member.role == Role::tiebreaker,
                      member.id == present);
  };
  const Member& best = *std::ranges::max_element(membership.members, {}, rank);
  if (!std::get<0>(rank(best)) || membership.format < kFormatOfTiebreakers) return {};
  Grantors wanted = grantors_of(membership, best.id);
  if (membership.format >= kFormatOfProofs)
    std::erase_if(wanted.sites, [&](const std::vector<ServerId>& site) { return has_left(leader, site); });
  return wanted;
}

// Unless the grantors that follow from a change grant now, it would stop the cluster.
bool RaftImpl::would_be_granted(const Leader& leader, const Membership& next) const {
  const Grantors wanted = wanted_grantors(leader, next);
  return wanted == log_.membership().grantors.value ||
         granted_by(wanted, leader) >= std::max(now_ - options_.vote_window, leader.alone_since);
}

// True while a change is under way.
bool RaftImpl::change_grantors(Leader& leader) {
  LARCH_CHECK(membership_settled(leader));
  const Membership& current = log_.membership();
  if (current.former_grantors.value.tiebreaker) {
    // Whoever has answered a promotion's first leader has that term, which shows that it may have served.
    const Epoch epoch = current.epochs.current();
    const bool begins_promotion =
        epoch.cause == Epoch::Cause::promotion && epoch.follows + 1 == log_.membership_index();
    const Index through = begins_promotion ? Index{} : log_.membership_index();
    if (granted_by(current.former_grantors.value, leader, through) == kLongAgo) return true;
    Membership next = current;
    next.former_grantors = {};
    append({}, std::move(next));
    return true;
  }
  if (current.grantors.value == Grantors{} && std::ranges::all_of(current.members, &Member::has_store))
    return false;
  const Grantors wanted = wanted_grantors(leader, current);
  if (wanted == current.grantors.value || !would_be_granted(leader, current)) return false;
  Membership next = current;
  next.grantors = {wanted};
  if (!planted(Bug::drop_grantors_unheard)) next.former_grantors = current.grantors;
  append({}, std::move(next));
  return true;
}

// Heirs keep their whole log if every commit needed one of them, by the last members that they or the third
// place know. So commits go by the earlier members too, until the grantors have stored the latest.
Index RaftImpl::held_as_promotions_expect(const Leader& leader) const {
  const Membership& latest = log_.membership();
  const auto have_stored_it = [&](const Grantors& grantors) {
    return granted_by(grantors, leader, log_.membership_index()) != kLongAgo;
  };
  Index held = log_.last().index;
  if (log_.membership_index() <= commit_ || planted(Bug::commit_alone_unheard) ||
      (have_stored_it(latest.grantors.value) && have_stored_it(latest.former_grantors.value)))
    return held;
  const auto held_by = [&](const Member& member) {
    if (member.id == self_) return verified() ? synced() : Index{};
    const auto found = leader.followers.find(member.id);
    return found != leader.followers.end() ? found->second.counted : Index{};
  };
  for (const Membership* earlier : log_.memberships_from(commit_)) {
    if (earlier->format >= kFormatOfProofs && earlier->promotion == latest.promotion &&
        earlier->spans_sites())
      held = std::min(held, reached_by(Enough::to_commit, *earlier, Index{}, held_by));
  }
  return held < leader.term_start ? Index{} : held;
}

// The grantors return by themselves, as each answers again.
Change RaftImpl::go_on_alone(Instant now) {
  now_ = now;
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Change::not_leader;
  if (!membership_settled(*leader) || leader->transfer) return Change::pending;
  // Even within a lease, which may be the last that a third place gave before it withdrew.
  ran_since_serving_ = true;  // By the operator's word.
  leader->alone_since = now_;
  Membership next = log_.membership();
  next.grantors = next.former_grantors = {};
  append({}, std::move(next));
  return Change::ok;
}

// A tiebreaker gets no entries. It keeps a position at which the members, and its own admission, are settled.
void RaftImpl::tell_tiebreaker(const Leader& leader, ServerId id, Progress& progress) {
  progress.is_tiebreaker = true;
  progress.probing = false;
  progress.next = progress.accepted + 1;
  if (!due(progress.heartbeat_due)) return;
  Append append{.sent = now_.time_since_epoch(), .role = Role::tiebreaker};
  const Index needed = std::max({leader.term_start, log_.membership_index(), progress.voucher_entry});
  if (progress.accepted < needed && leader.agreed >= needed)
    append.earliest = log_.position_at(leader.agreed);
  if (progress.accepted >= needed || append.earliest) append.voucher = voucher_for(leader, id);
  due(progress.heartbeat_due = now_ + options_.heartbeat);
  send(id, std::move(append));
}

void RaftImpl::follow_as_tiebreaker(const Message& message, const Append& append, Follower& follower) {
  if (!is_arbiter_ && !store_lost_ && log_.last().index > Index{1}) return;  // Its data may be a last copy.
  is_arbiter_ = true;
  is_as_formed_ = false;
  if (append.earliest && append.earliest->term == term() &&
      freshness({append.earliest->index, term()}) > freshness(log_.last())) {
    commit_ = {};  // A new epoch may have lost the last position.
    skip_to(*append.earliest);
  }
  if (log_.last().term == term()) follower.accepted = log_.last().index;
  follower.reply_due = now_;
  heed_voucher(message, append, follower);
}

}  // namespace larch::consensus
