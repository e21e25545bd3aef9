#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tree/reader.h"

namespace larch::storage {

// The spans that range deletes have emptied, and whose space is not yet free. A compaction rewrites whole
// tables, so small ones wait here until they and their neighbours are worth one.
class KilledSpans {
 public:
  using Measure = absl::FunctionRef<uint64_t(const Span&)>;  // The bytes that the store keeps for a span.
  struct Stretch {
    Span around;
    uint64_t killed_bytes = 0;
    uint64_t live_bytes = 0;  // Between its spans.
    std::vector<Span> spans;
  };

  KilledSpans(uint64_t table_bytes, uint64_t worth_reclaiming)
      : table_bytes_(table_bytes), worth_reclaiming_(worth_reclaiming) {}

  // Says whether enough has been added since the last take_worthwhile() for another.
  bool add(const Span& span, uint64_t bytes);
  // The stretches that are worth a compaction, the best last. Each must come back by one of the next two.
  std::vector<Stretch> take_worthwhile(Measure measure);
  void put_back(const Stretch& stretch);
  void forget(const Stretch& stretch);
  // The starts of the spans that have been forgotten, and not killed again.
  std::vector<std::string> take_forgotten();

 private:
  std::vector<Stretch> stretches(Measure measure) const;
  void keep(const Span& span);
  void keep_within(size_t most_spans, const Stretch& stretch);

  const uint64_t table_bytes_;
  const uint64_t worth_reclaiming_;
  std::map<std::string, std::string> ends_;  // By their starts.
  std::vector<std::string> forgotten_;
  uint64_t bytes_added_ = 0;
};

}  // namespace larch::storage
