#include "wire/run_counts.h"

#include <algorithm>
#include <tuple>

namespace larch::wire {

void RunCounts::add(RunCount count) {
  for (std::string* text : {&count.outcome, &count.cause, &count.global})
    text->resize(std::min(text->size(), kLongestText));
  const auto kind = [](const RunCount& of) { return std::tie(of.outcome, of.cause, of.global); };
  const auto place = std::ranges::lower_bound(counts, kind(count), {}, kind);
  const bool is_bare = count.cause.empty() && count.global.empty();
  if (place != counts.end() && kind(*place) == kind(count)) {
    place->tries += count.tries;
  } else if (counts.size() < (is_bare ? 2 : 1) * kMostKinds) {
    counts.insert(place, std::move(count));
  } else if (!is_bare) {
    add({.outcome = std::move(count.outcome), .tries = count.tries});
  }
}

}  // namespace larch::wire
