#pragma once

#include <chrono>
#include <optional>
#include <string_view>
#include <vector>

#include "base/id.h"

namespace larch::consensus {

inline constexpr uint32_t kFormatOfCommittedEpochs = 8;

// Begins where an operator had the cluster go on from a log that may lack acknowledged writes.
struct Epoch {
  enum class Cause : uint8_t { restore, forced_election, promotion };

  uint64_t number = 0;  // The first is 1: a cluster is founded in epoch 0.
  Cause cause = Cause::restore;
  Index follows;  // The last entry that it took over. Another history may go on from there.
  Term term;      // No entry of this epoch has a lower one, and none that it took over has one as high.
  std::chrono::seconds time{};  // Since 1970. Before format 8, fences and session ids went by it.
  Term follows_term;
  Index committed;                // Every history that it left behind has its entries up to here.
  Since<8, bool> lost_nothing{};  // Its voters could have won an ordinary election.
  LARCH_OPEN_FIELDS(number, cause, follows, term, time, follows_term, committed, lost_nothing)
  bool operator==(const Epoch&) const = default;

  // Then it has no request that is not in those entries. Else it has a whole log, and the keepers' deposits.
  bool begins_at_commit() const { return follows && committed == follows; }
};
constexpr Epoch::Cause last_value(Epoch::Cause /*tag*/) { return Epoch::Cause::promotion; }
std::string_view name_of(Epoch::Cause cause);

// A deposit that an epoch's first entry has replayed.
struct Replayed {
  static constexpr size_t kMost = 512;  // Every bookmark has them, for a while.

  SessionId session;
  RequestNumber number;
  LARCH_FIELDS(session, number)
  auto operator<=>(const Replayed&) const = default;
};
using AllReplayed = std::optional<std::vector<Replayed>>;  // In order. None if they are not known.

// The latest, oldest first.
struct Epochs {
  static constexpr size_t kMost = 16;

  std::vector<Epoch> all;
  LARCH_FIELDS(all)
  bool operator==(const Epochs&) const = default;

  Epoch current() const { return all.empty() ? Epoch{} : all.back(); }
  // The first that is not in the other list. All zero if that one has been forgotten.
  std::optional<Epoch> first_beyond(const Epochs& other) const;
  Epoch& begin(Epoch::Cause cause, Index follows, Term term, std::chrono::sys_seconds time);
  // Whether a log of this cluster that ends in term `earlier` may have entries that were lost by `later`.
  bool may_have_lost(Term earlier, Term later) const;
  // Whether a forced election up to term `later` may have lost that committed entry.
  bool may_have_forced_out(Index index, Term term, Term later) const;
};

// A forced term must be one that no missing server has reached. So it counts the microseconds since this day
// by the operator's clock, and is at least this far beyond those that the forced servers knew.
inline constexpr std::chrono::sys_days kForcedTermsBegin = std::chrono::year(2025) / 1 / 1;
inline constexpr uint64_t kForcedLeap = 1'000'000;

inline std::chrono::sys_seconds time_of_forced(Term term) {
  return std::chrono::floor<std::chrono::seconds>(kForcedTermsBegin + std::chrono::microseconds(term.value));
}

}  // namespace larch::consensus
