#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "state/locks/lock_names.h"

namespace larch::state::old {

class LockIndex;
struct Hold;

// Finds a hold that counts among very many that don't. A search takes no more steps than there are sessions
// with locks, and a long one is remembered, since thousands of waits may ask the same.
//
// Which hold it finds depends on what it remembers, so no answer may.
class HoldSieve {
 public:
  // None, if the hold counts. Else a beginning of its name, under which none of its session's in that mode
  // do.
  using Sift = absl::FunctionRef<std::optional<std::string_view>(const Hold&)>;
  using Skip = absl::FunctionRef<bool(const Hold&)>;  // Those that count, but not for this search.

  // Of those in that mode: on the name itself, on its descendants, and on any name that overlaps it.
  Hold* find_at(const LockIndex& index, LockMode held, std::string_view name, Sift sift, Skip skip);
  Hold* find_below(const LockIndex& index, LockMode held, std::string_view name, Sift sift, Skip skip);
  Hold* find_overlapping(const LockIndex& index, LockMode held, std::string_view name, Sift sift, Skip skip);

  // One of these must be called whenever a hold begins to count.
  void on_counting(LockMode held, std::string_view name);
  void forget_all();

 private:
  struct Search;
  // For each long search, the session whose hold it found, or none if no hold counted.
  using Memory = ByModeAndName<SessionId>;

  Memory at_;
  Memory below_;
};

}  // namespace larch::state::old
