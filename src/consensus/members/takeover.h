#pragma once

#include <vector>

#include "consensus/members/membership.h"

// What a promotion or a forced election may take over. The servers and the operator's tools both ask here.
namespace larch::consensus {

// From then on a site commits without another only once the grantors have stored the change that lets it.
inline constexpr uint32_t kFormatOfProofs = 9;

// What the servers that a promotion has fenced can prove.
struct Testimony {
  // The third place has missed no fence, and has stored no change of members that the heirs lack.
  bool knows_no_change = false;
  std::vector<ServerId> not_ahead;  // They have their own disks, and no newer log than the heirs.
  bool operator==(const Testimony&) const = default;
};

// Then the best of the heirs' logs, and their deposits, lack no acknowledged write, as in any election.
// `heirs` are those with their own disks. `is_committed` is about the membership, which is that log's last.
bool hold_every_write(const Membership& membership, bool is_committed, const std::vector<ServerId>& heirs,
                      const Testimony& testimony);

// How a server with a newer log shows that the cluster went on without the other.
enum class Missed : uint8_t { nothing, members, epoch };
Missed missed_by(const Membership& older, const Membership& newer);

}  // namespace larch::consensus
