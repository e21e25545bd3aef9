#pragma once

#include <map>
#include <vector>

#include "cache/lease_table.h"
#include "tree/span_index.h"
#include "wire/loan_messages.h"

namespace larch::agent {

// The copies that each belong to one session, which applies its own deferred writes to them.
class Loans {
 public:
  explicit Loans(cache::LeaseTable table) : table_(std::move(table)) {}

  // With no slot left, the oldest loan is revoked.
  wire::Lent lend(Instant now, SessionId borrower, const Span& span, Nodes nodes);
  void revoke(const Span& span, SessionId except = {});
  bool any(const Span& span) const;

 private:
  using Generation = uint64_t;
  struct Loan {
    SessionId borrower;
    Span span;
    uint32_t slot = 0;
  };

  std::vector<Generation> overlapping(const Span& span) const;
  void end(Generation generation);

  cache::LeaseTable table_;
  std::map<Generation, Loan> loans_;
  SpanIndex<Generation> by_span_;
  Generation last_generation_ = 0;
  std::vector<uint32_t> free_slots_;
};

}  // namespace larch::agent
