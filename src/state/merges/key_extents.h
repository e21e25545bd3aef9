#pragma once

#include <map>
#include <string_view>

#include "state/ledger.h"

namespace larch::state {

// Whether the key, once the merge has moved it, is within the limits on keys and subscripts.
bool fits_after(const Merge& merge, std::string_view source_key);

// A bound on the length and depth of every key that a global has ever had, so that a large merge can usually
// be known to fit without reading it. Globals share a fixed number of slots, and ordinary keys are within the
// starting bound, so they cost no lookup.
class KeyExtents {
 public:
  KeyExtents(Ledger& ledger, const Rows& rows);

  void note(std::string_view key);
  bool surely_fits(const Merge& merge) const;

 private:
  friend struct ExtremeKeys;

  struct Extent {
    size_t bytes = 0;
    size_t subscripts = 0;
    LARCH_FIELDS(bytes, subscripts)
  };
  static constexpr Extent kOrdinary{500, 15};

  Extent extent_in(uint64_t slot) const;

  Ledger& ledger_;
  std::map<uint64_t, Extent> slots_;
};

// For nodes that reach a store without the log: a few of their keys, which teach KeyExtents as much as all.
struct ExtremeKeys {
  std::vector<std::string> keys;
  LARCH_FIELDS(keys)

  void note(std::string_view key);
};

}  // namespace larch::state
