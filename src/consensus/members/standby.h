#pragma once

#include <set>
#include <string>
#include <vector>

#include "consensus/members/membership.h"

// Who may be promoted, and whom restarted voters must ask whether that has happened. The two rules are a
// pair: any servers that the first allows include one of any that satisfy the second.
namespace larch::consensus {

// The others could commit without that site, and it does not take over by itself.
bool is_standby(const Membership& membership, const std::string& site);

// It has most of the votes, or the only voters.
bool is_main_site(const Membership& membership, const std::string& site);

// Why those servers of that site can't be promoted while the `off` stay unfenced. Empty if they can.
std::string flaw_in_promotion(const Membership& membership, const std::string& site,
                              const std::vector<ServerId>& heirs, const std::vector<ServerId>& off);

// The sites that may have been promoted, although these servers know of no such thing, and that the others
// could go on without.
std::set<std::string> doubtful_sites(const Membership& membership, const std::set<ServerId>& unaware);

// The heirs are its only voters. Until they have caught up, arbiters have no vote and the old main site is no
// standby.
Membership promoted(const Membership& before, const std::vector<ServerId>& heirs);

}  // namespace larch::consensus
