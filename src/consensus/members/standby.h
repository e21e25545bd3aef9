#pragma once

#include <string>
#include <vector>

#include "consensus/members/membership.h"

// Which sites could be promoted, and who must agree to that.
namespace larch::consensus {

inline constexpr uint32_t kFormatOfTiebreakers = 8;

// The others could commit without that site, and it does not take over by itself.
bool is_standby(const Membership& membership, const std::string& site);

// It has no store, and nor has its site.
bool could_break_ties(const Membership& membership, const Member& member);

// With every site at which two stores have caught up.
Grantors grantors_of(const Membership& membership, ServerId tiebreaker);

// The sites, apart from that server's, that could be promoted past it. There is no tiebreaker among them.
Grantors standbys_of(const Membership& membership, ServerId id);

// Why those servers are too few to be promoted. Empty if they are enough.
std::string flaw_in_heirs(const Membership& membership, const std::string& site,
                          const std::vector<ServerId>& heirs);
// They are most of a site that every leader with these grantors must hear, unless it hears the tiebreaker.
bool are_most_of_a_site(const Grantors& grantors, const std::vector<ServerId>& heirs);
// Whether those servers could serve by themselves, or be promoted at another site than this.
bool could_serve_alone(const Membership& membership, const std::vector<ServerId>& unfenced,
                       const std::string& site);

// The heirs are its only voters. Until they have caught up, arbiters have no vote and no site is a standby.
Membership promoted(const Membership& before, const std::vector<ServerId>& heirs);

}  // namespace larch::consensus
