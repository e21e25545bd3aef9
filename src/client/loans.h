#pragma once

#include <span>
#include <vector>

#include "cache/lease_table.h"
#include "cache/lookup.h"
#include "wire/session_messages.h"

namespace larch::client {

// The ranges that the agent has lent to one session, with that session's deferred writes laid over them.
class Loans {
 public:
  struct Stamp {
    uint32_t slot = 0;
    uint64_t generation = 0;

    bool holds(const cache::LeaseTable& table) const { return table.generation(slot) == generation; }
    bool operator==(const Stamp&) const = default;
  };

  bool empty() const { return ranges_.size() == 0; }
  void clear() { ranges_.clear(); }
  // `unanswered` are the session's updates that the agent's range lacks.
  void add(wire::Copy&& loan, const std::vector<std::span<const Update>>& unanswered);
  void apply(std::span<const Update> updates);

  // Takes a cacheable read. The table's lease must have been checked since the call was made. Adds what it
  // relied on to `used`.
  std::variant<Result, cache::Miss> answer(const cache::LeaseTable& table, const Read& read,
                                           std::vector<Stamp>& used);

 private:
  cache::RangeMap<Stamp> ranges_;
};

}  // namespace larch::client
