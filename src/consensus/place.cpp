#include "consensus/place.h"

#include <algorithm>
#include <array>
#include <stdexcept>

namespace larch::consensus {
namespace {

constexpr std::array<std::string_view, 4> kRoles = {"voter", "replica", "arbiter", "tiebreaker"};
constexpr size_t kLongestSite = 32;

}  // namespace

std::string_view name_of(Role role) { return kRoles.at(static_cast<size_t>(role)); }

Role role_named(std::string_view name) {
  const auto* found = std::ranges::find(kRoles, name);
  if (found == kRoles.end()) throw std::invalid_argument("a role is voter, replica, arbiter or tiebreaker");
  return static_cast<Role>(found - kRoles.begin());
}

std::string checked_site(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyz0123456789-_";
  if (name.empty() || name.size() > kLongestSite ||
      name.find_first_not_of(kAllowed) != std::string_view::npos)
    throw std::invalid_argument("a site's name is 1 to 32 lower-case letters, digits, and any of - _");
  return std::string(name);
}

}  // namespace larch::consensus
