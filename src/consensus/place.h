#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace larch::consensus {

// A replica has the data and no vote. An arbiter has a vote and the log, and no store. A tiebreaker is an
// arbiter with neither vote nor log: it knows only the members, and the latest promotion.
enum class Role : uint8_t { voter, replica, arbiter, tiebreaker };
constexpr Role last_value(Role /*tag*/) { return Role::tiebreaker; }
constexpr bool has_vote(Role role) { return role == Role::voter || role == Role::arbiter; }
constexpr bool has_store(Role role) { return role == Role::voter || role == Role::replica; }

// The site of every member that was given none.
inline constexpr std::string_view kMainSite = "main";

// What an operator chooses for a member.
struct Place {
  Role role = Role::voter;
  std::string site{kMainSite};
};

std::string_view name_of(Role role);
// Both throw std::invalid_argument, which says what is allowed.
Role role_named(std::string_view name);
std::string checked_site(std::string_view name);

}  // namespace larch::consensus
