#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "tree/reader.h"

namespace larch::storage {

// The spans that range deletes have emptied, and whose space is not yet free. A compaction rewrites whole
// tables, so small ones wait here until they and their neighbours are worth one.
class KilledSpans {
 public:
  using Measure = std::function<uint64_t(const Span&)>;  // The bytes that the store keeps for a span.
  struct Stretch {
    Span around;
    uint64_t killed_bytes = 0;
    uint64_t live_bytes = 0;  // Between its spans.
    std::vector<std::string> begins;
  };

  KilledSpans(Measure measure, uint64_t table_bytes, uint64_t worth_reclaiming);

  // Says whether enough has been added since the last sweep for another.
  bool add(const Span& span);
  // Offers each stretch that is worth a compaction, and keeps it if `compact` declines. Returns the starts of
  // the spans that it no longer keeps.
  std::vector<std::string> sweep(const std::function<bool(const Stretch&)>& compact);

 private:
  std::vector<Stretch> stretches() const;

  const Measure measure_;
  const uint64_t table_bytes_;
  const uint64_t worth_reclaiming_;
  std::map<std::string, std::string> ends_;  // By their starts.
  uint64_t bytes_added_ = 0;
};

}  // namespace larch::storage
