#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "base/release.h"
#include "consensus/members/epoch.h"
#include "consensus/members/grantors.h"
#include "consensus/place.h"

// The one list of a cluster's servers, as the log holds it.
namespace larch::consensus {

inline constexpr size_t kMaxMembers = 16;

enum class Seat : uint8_t { learner, voter, new_learner };
constexpr Seat last_value(Seat /*tag*/) { return Seat::new_learner; }

// The role is the operator's wish. The leader gives and takes votes to match it, one at a time.
struct Member {
  ServerId id;
  std::string address;  // host:port
  bool voter = true;    // It counts in quorums now, as an arbiter does too.
  // It can't be promoted until a committed entry has taken this mark away. So whoever still has the mark
  // knows that it has never voted.
  bool is_new = false;
  Role role = Role::voter;
  std::string site{kMainSite};
  // Its vote was taken, for a long silence or on its way to being a replica. A log that lacks that entry may
  // still count it.
  bool is_suspended = false;
  bool operator==(const Member&) const = default;

  bool is_seated() const { return voter || is_suspended; }
  // It may have a vote by some log, so a unanimous election needs it.
  bool is_elector() const { return has_vote(role) || is_seated(); }
  bool has_store() const { return consensus::has_store(role); }

  // The first two flags share a byte, of which earlier formats used only the first bit.
  void fields(auto visit) const { visit(id, address, seat()); }
  void fields(auto visit) {
    Seat stored = seat();
    visit(id, address, stored);
    voter = stored == Seat::voter;
    is_new = stored == Seat::new_learner;
  }
  void added_fields(auto visit) const {
    visit(role, site == kMainSite ? std::string_view() : std::string_view(site), is_suspended);
  }
  void added_fields(auto visit) {
    visit(role, site, is_suspended);
    if (site.empty()) site = kMainSite;
  }
  Seat seat() const {
    if (voter) return Seat::voter;
    return is_new ? Seat::new_learner : Seat::learner;
  }
};

// Random numbers that only members learn. By them a server that was away knows the members that were added
// since.
struct Passwords {
  std::vector<uint64_t> all;  // Oldest first.
  bool is_spent = false;      // A server that knows the last has been removed.
  LARCH_FIELDS(all, is_spent)
  bool operator==(const Passwords&) const = default;
};

struct Membership {
  std::vector<Member> members;
  // Removed by this entry. It counts for no quorum, and a further entry drops it once this one is committed.
  std::optional<Member> leaving;
  Passwords passwords;
  std::string preferred_site{kMainSite};
  // An earlier entry with these votes has committed, and none changes until an entry without this mark has.
  // So whoever has the mark need not reckon with the quorums of any other membership.
  bool is_steady = false;
  Epochs epochs;
  uint32_t format = kBaseFormat;         // No entry from here on is in a later one. It never falls.
  Term promotion;                        // Of the last in this history, which `epochs` may have forgotten.
  uint32_t first_format = 0;             // How far beyond kBaseFormat the cluster was formed.
  Since<8, Grantors> grantors{};         // The leader makes them follow the members.
  Since<8, Grantors> former_grantors{};  // A leader needs these too, until they have heard of the change.
  Since<9, uint64_t> changes{};          // Counts the entries that have had a membership.
  // By a promotion that kept a whole log, until every server has made its list.
  Since<9, AllReplayed> replayed{};
  bool operator==(const Membership&) const = default;

  // Earlier formats used only the first bit of `parts`, or the first two.
  void fields(auto visit) const { visit_fields(*this, visit); }
  void fields(auto visit) { visit_fields(*this, visit); }
  template <class Self>
  struct Rest {
    Self& self;
    LARCH_OPEN_FIELDS(self.preferred_site, self.is_steady, self.epochs, self.format, self.promotion,
                      self.first_format, self.grantors, self.former_grantors, self.changes, self.replayed)
  };
  template <class Self>
  static void visit_fields(Self& self, auto visit) {
    constexpr uint8_t kLeaving = 1;
    constexpr uint8_t kPasswords = 2;
    constexpr uint8_t kRest = 4;
    const bool has_rest = self.preferred_site != kMainSite || self.is_steady || !self.epochs.all.empty() ||
                          self.format != kBaseFormat;
    uint8_t parts = (self.leaving ? kLeaving : 0) | (self.passwords.all.empty() ? 0 : kPasswords) |
                    (has_rest ? kRest : 0);
    visit(self.members, parts);
    if ((parts & kLeaving) != 0) {
      if constexpr (!std::is_const_v<Self>) self.leaving = self.leaving.value_or(Member{});
      visit(*self.leaving);
    }
    if ((parts & kPasswords) != 0) visit(self.passwords);
    if (Rest<Self> rest{self}; (parts & kRest) != 0) visit(rest);
  }

  const Member* find(ServerId id) const;
  // These three include the one that is leaving.
  const Member* find_any(ServerId id) const;
  std::vector<Member> everyone() const;
  std::vector<Member> electors() const;
  bool is_voter(ServerId id) const;
  bool is_arbiter(ServerId id) const;  // Or a tiebreaker.
  bool is_tiebreaker(ServerId id) const;
  // The lead belongs with one of these.
  bool is_preferred(ServerId id) const;
  size_t voters() const;
  // A majority of the voters, and never fewer than two.
  size_t quorum() const;
  // So many voters include one of every quorum. Among an even number, that is fewer than a quorum.
  size_t vouchers() const;
  // One that will get its vote back. Meanwhile no change makes the quorum smaller.
  bool has_suspended_voter() const;
  // Two steady voters hold every write, and every change of votes. At most one has an old disk.
  bool may_elect_without(const Member& member) const {
    return is_steady && (member.is_suspended || member.is_new);
  }
  // There are voters at several sites, so a write must reach two.
  bool spans_sites() const;
  // A site whose voters have become replicas still has a vote.
  bool is_in_a_swap() const;

  // In place of the one with its id, if there is one.
  Membership with(const Member& member) const;
  // With every suspension ended.
  Membership reinstated() const;
};

// The quorum once one of so many voters is removed. That is enough to commit the removal, and all that
// follows.
constexpr size_t least_quorum(size_t voters) { return std::max<size_t>(2, (voters + 1) / 2); }

}  // namespace larch::consensus
