#pragma once

#include "gtm/library/engine/reference.h"
#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

struct Reference {
  Access access;
  // A key. For $ORDER and $QUERY it is a place among keys, just beyond where they start.
  std::string_view position;
  size_t last_subscript;  // Its offset, or 0.
};

// Its text lasts until the next reference.
struct Answer {
  std::string_view key;  // That $ORDER or $QUERY found.
  std::optional<std::string_view> value;
  int number = 0;  // $DATA
};

// The tree as this process sees it: Larch's nodes, its own scratch nodes, and what its transaction has
// written.
class Globals {
 public:
  Globals(Process& process, Scratch& scratch, Transactions& transactions)
      : process_(process), scratch_(scratch), transactions_(transactions) {}

  // `argument` is a set's value, or an increment's amount. Call it with signals postponed. Throws Error.
  Answer serve(const Reference& reference, std::string_view argument);

 private:
  Answer read(const Reference& reference, std::string_view node, Scratch::Place place);
  Answer read_own(const Reference& reference);
  const Read* read_for(const Reference& reference, std::string_view node);  // Null if it can find nothing.
  Answer read_shared(const Reference& reference, std::string_view node, Scratch::Side side);
  Answer update(const Reference& reference, std::string_view argument, Scratch::Place place);
  Answer update_own(const Reference& reference, std::string_view argument, std::string_view root);
  void change_own(const Reference& reference, std::string_view argument);

  void follow_kills() {
    if (scratch_.signposts().are_any_shown() && !transactions_.has_read_notice()) read_notice();
  }
  void read_notice();
  void check_reachable(std::string_view root);
  Answer read_foreign(const Reference& reference, std::string_view node, Scratch::Place place);
  void move_signpost(std::string_view root, absl::FunctionRef<void()> change);
  void kill_and_notify(const Key& root);  // Of what may have other processes' signposts.

  Process& process_;
  Scratch& scratch_;
  Transactions& transactions_;
  std::array<Read, 4> reads_{Get{}, Data{}, Order{}, Query{}};  // Kept for their buffers.
  Read rare_read_;
  Result last_;
  Provenance last_notice_;  // Checking that is quicker than a read.
};

}  // namespace larch::gtm
