#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "wire/usage.h"

// Who does how much: a Meter in each client, a Ledger in each agent, and a Board on each server.
namespace larch::usage {

using Measure = uint64_t wire::Effort::*;
inline constexpr std::array<Measure, 4> kMeasures{&wire::Effort::reads, &wire::Effort::writes,
                                                  &wire::Effort::lock_wait_us, &wire::Effort::rewinds};

inline void add(wire::Effort& sum, const wire::Effort& more) {
  for (const Measure measure : kMeasures) sum.*measure += more.*measure;
}

// The measures take turns to pick their busiest row, so that no kind of trouble hides behind another.
template <class Row>
void keep_busiest(std::vector<Row>& rows, size_t most) {
  std::erase_if(rows, [](const Row& row) { return row.effort == wire::Effort{}; });
  const auto end = rows.begin() + static_cast<ptrdiff_t>(std::min(most, rows.size()));
  size_t turn = 0;
  for (auto next = rows.begin(); next != end; ++turn) {
    const auto amount = [&](const Row& row) { return row.effort.*kMeasures.at(turn % kMeasures.size()); };
    const auto busiest = std::ranges::max_element(next, rows.end(), {}, amount);
    if (amount(*busiest) > 0) std::iter_swap(next++, busiest);
  }
  rows.erase(end, rows.end());
}

}  // namespace larch::usage
