#pragma once

#include <algorithm>
#include <span>

#include "base/fields.h"
#include "base/time.h"
#include "state/entry.h"

namespace larch::server {

// For a distant agent to attach to a new leader, and for its clients to ping.
inline constexpr Duration kTimeToFindLeader = 2s;

// Notices when terms that some agents may never have reached have used up half a lease.
class ShortTerms {
 public:
  void on_entry(bool starts_term, const state::Entry& entry) {
    if (starts_term) {
      in_a_row_ = this_term_ < kTimeToFindLeader ? in_a_row_ + this_term_ : Duration{};
      this_term_ = {};
    }
    this_term_ += entry.elapsed;
    // Only a stamp can follow that note.
    for (const state::Input& input : std::span(entry.inputs).last(std::min<size_t>(entry.inputs.size(), 2))) {
      if (std::get_if<state::LongTerm>(std::get_if<state::Note>(&input.what)) != nullptr)
        this_term_ = kTimeToFindLeader;
    }
  }
  bool endanger_leases() const { return in_a_row_ >= kHalfALease; }
  LARCH_OPEN_FIELDS(in_a_row_, this_term_)
  bool operator==(const ShortTerms&) const = default;

 private:
  static constexpr Duration kHalfALease = 5s;

  Duration in_a_row_{};  // Cluster time in those just before this term.
  Duration this_term_{};
};

}  // namespace larch::server
