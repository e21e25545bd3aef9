#include "agent/cache/loans.h"

namespace larch::agent {

wire::Lent Loans::lend(Instant now, SessionId borrower, const Span& span, Nodes nodes) {
  std::vector<Generation> replaced = overlapping(span);
  std::erase_if(replaced, [&](Generation earlier) { return loans_.at(earlier).borrower != borrower; });
  for (const Generation earlier : replaced) end(earlier);
  if (loans_.size() == cache::LeaseTable::kLoanSlots) end(loans_.begin()->first);
  if (free_slots_.empty())
    free_slots_.push_back(cache::LeaseTable::kSlots + static_cast<uint32_t>(loans_.size()));
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();

  const Generation generation = ++last_generation_;
  loans_[generation] = {borrower, span, slot};
  by_span_.insert(span, generation);
  table_.set_generation(slot, generation);
  return {borrower, {slot, generation, now.time_since_epoch(), span, std::move(nodes)}, std::move(replaced)};
}

void Loans::revoke(const Span& span, SessionId except) {
  for (const Generation generation : overlapping(span)) {
    if (loans_.at(generation).borrower != except) end(generation);
  }
}

bool Loans::any(const Span& span) const { return !overlapping(span).empty(); }

std::vector<Loans::Generation> Loans::overlapping(const Span& span) const {
  std::vector<Generation> found;
  by_span_.for_overlapping(span,
                           [&](const Span& /*lent*/, Generation generation) { found.push_back(generation); });
  return found;
}

void Loans::end(Generation generation) {
  const Loan loan = std::move(loans_.extract(generation).mapped());
  table_.set_generation(loan.slot, 0);
  free_slots_.push_back(loan.slot);
  by_span_.erase(loan.span, generation);
}

}  // namespace larch::agent
