#pragma once

#include <vector>

#include "consensus/messages.h"

namespace larch::consensus {

// Whether so many of these disks are known to be bad that they could have been a quorum.
bool could_be_quorum(const Membership& membership, const std::vector<ServerId>& bad);

// The votes for one candidate in one term.
class Tally {
 public:
  struct Vote {
    ServerId voter;
    Nonce nonce;
    Trust trust = Trust::verified;
    Admission admission;
    Term forced;
  };

  void add(const Vote& vote);
  const std::vector<Vote>& votes() const { return votes_; }

  // Every elector took part, and too few disks are known to be bad to have held a committed entry alone. That
  // includes learners and the one leaving: they may be voters in a membership that the candidate lacks.
  bool unanimous(const Membership& membership) const;
  // Any quorum that ever promised something includes a voter here who remembers it.
  bool has_trusted_quorum(const Membership& membership, const Roll& roll) const;
  // Whatever the state of their disks.
  bool satisfies(const Membership& membership, const Forcing& forcing) const;
  bool includes_all_of(const Forcing& forcing) const;

 private:
  bool has_quorum(const Membership& membership) const;

  std::vector<Vote> votes_;
};

}  // namespace larch::consensus
