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
  Globals(Scratch& scratch, Transactions& transactions) : scratch_(scratch), transactions_(transactions) {}

  // `argument` is a set's value, or an increment's amount. Call it with signals postponed. Throws Error.
  Answer serve(const Reference& reference, std::string_view argument);

 private:
  Answer read(const Reference& reference, std::string_view node, Scratch::Place place);
  Answer read_own(const Reference& reference);
  const Read* read_for(const Reference& reference, std::string_view node);  // Null if it can find nothing.
  Answer read_shared(const Reference& reference, std::string_view node, Scratch::Side side);
  Answer update(const Reference& reference, std::string_view argument, Scratch::Side side);
  void set_own(std::string_view key, std::string_view value);
  Answer update_own(const Reference& reference, std::string_view argument);

  Scratch& scratch_;
  Transactions& transactions_;
  std::array<Read, 4> reads_{Get{}, Data{}, Order{}, Query{}};  // Kept for their buffers.
  Read rare_read_;
  Result last_;
};

}  // namespace larch::gtm
