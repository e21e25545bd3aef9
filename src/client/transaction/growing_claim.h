#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "wire/commands.h"

namespace larch::client {

// A try that was cut short at a read hasn't shown all that the next needs. So a later try adds to its claim
// whatever it comes to, and reads that again before the program sees it.
class GrowingClaim {
 public:
  // Before each retry. It may widen the claim.
  void after_try(bool was_cut_short, Claim& next);
  void on_turn(const Claim& claim, Instant now);

  // What must be added before that answer can be relied on.
  std::optional<Claim> lacking(const Read& read, const Result& answer, Instant now) const;
  void on_added(const Claim& more);  // Even in vain, so that it is asked for only once.
  size_t additions() const { return additions_; }

 private:
  struct Global {
    size_t additions = 0;
    std::string prefix;  // Of them all.
  };

  size_t lost_tries_ = 0;
  bool has_had_short_try_ = false;
  bool has_had_whole_try_ = false;
  size_t additions_ = 0;
  // Of this turn.
  Instant end_;
  std::vector<Span> spans_;
  std::map<std::string, Global> globals_;
};

}  // namespace larch::client
