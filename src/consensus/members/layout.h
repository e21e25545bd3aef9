#pragma once

#include <string>
#include <vector>

#include "consensus/members/membership.h"

// Which arrangements of roles and sites make sense, and what each is good for. The words are for operators.
namespace larch::consensus {

// Empty if there is none. A running cluster may pass through layouts that no cluster should be founded with.
std::string flaw_in(const Membership& membership);
// Nor may an operator put an arbiter where it is of no use. A leader may have to, and the way back has steps.
std::string flaw_in_change(const Membership& from, const Membership& to);
std::string flaw_in_founders(const Membership& founders);

// As it will be once the votes match the roles.
Membership goal_of(Membership membership);

// Both throw std::invalid_argument.
Membership with_place(const Membership& membership, ServerId id, const Place& place);
// At a site without a voter, replicas take the roles of all the voters, and those become replicas. The
// unsound come last.
Membership with_preferred_site(Membership membership, const std::string& site,
                               const std::vector<ServerId>& unsound = {});
// In case the preferred site has lost its last.
void prefer_a_site_with_a_voter(Membership& membership);

// What the loss of each site would do. Empty if there is only one.
std::vector<std::string> outlook_of(const Membership& membership);

}  // namespace larch::consensus
