#include "consensus/members/roll.h"

#include <algorithm>

#include "consensus/log/disk.h"

namespace larch::consensus {

bool Roll::admits(ServerId server, Admission admission) const {
  const auto line = std::ranges::find(lines, server, &Line::server);
  return admission >= (line == lines.end() ? everyone : line->since);
}

Roll Roll::joined_with(const Roll& other, const Membership& membership) const {
  Roll joined{std::max(everyone, other.everyone), lines};
  std::vector<Line>& all = joined.lines;
  all.insert(all.end(), other.lines.begin(), other.lines.end());
  std::erase_if(all, [&](const Line& line) { return line.since <= joined.everyone; });
  std::ranges::sort(all, [](const Line& a, const Line& b) {
    return std::tie(a.server, b.since) < std::tie(b.server, a.since);
  });
  const auto same_server = [](const Line& a, const Line& b) { return a.server == b.server; };
  all.erase(std::unique(all.begin(), all.end(), same_server), all.end());
  // That is safe, since whoever is added again needs a new admission.
  while (all.size() > kMostLines) {
    all.erase(std::ranges::min_element(all, {}, [&](const Line& line) {
      return std::pair(membership.find_any(line.server) != nullptr, line.since);
    }));
  }
  return joined;
}

}  // namespace larch::consensus
