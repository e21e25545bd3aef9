#pragma once

#include <vector>

#include "consensus/messages.h"

namespace larch::consensus {

// The votes for one candidate in one term.
class Tally {
 public:
  struct Vote {
    ServerId voter;
    Nonce nonce;
    Trust trust = Trust::verified;
  };

  void add(const Vote& vote);
  const std::vector<Vote>& votes() const { return votes_; }

  // Every voter took part, and too few disks are known to be bad to have held a committed entry alone.
  bool unanimous(const Membership& membership) const;
  // Any quorum that ever promised something includes a voter here who remembers it.
  bool wins(const Membership& membership) const;

 private:
  size_t count(const Membership& membership, Trust trust) const;

  std::vector<Vote> votes_;
};

}  // namespace larch::consensus
