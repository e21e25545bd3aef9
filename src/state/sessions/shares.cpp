#include "state/sessions/shares.h"

#include "base/check.h"
#include "state/entry.h"

namespace larch::state {

wire::CertificateHash Shares::certificate_of(SessionId session) const {
  const auto found = certificates_.find(session);
  return found == certificates_.end() ? 0 : found->second;
}

void Shares::take(SessionId session, Stock stock, size_t amount) {
  if (amount == 0) return;
  amounts_[certificate_of(session)][static_cast<size_t>(stock)] += amount;
  totals_[static_cast<size_t>(stock)] += amount;
}

void Shares::give_back(SessionId session, Stock stock, size_t amount) {
  if (amount == 0) return;
  const auto own = amounts_.find(certificate_of(session));
  LARCH_CHECK(own != amounts_.end() && own->second[static_cast<size_t>(stock)] >= amount);
  own->second[static_cast<size_t>(stock)] -= amount;
  totals_[static_cast<size_t>(stock)] -= amount;
  if (own->second == Amounts{}) amounts_.erase(own);
}

bool Shares::may_use_reserve(wire::CertificateHash certificate, Stock stock, size_t more,
                             size_t limit) const {
  if (ledger_.format() < kFormat9) return false;
  const auto found = amounts_.find(certificate);
  const size_t own = more + (found == amounts_.end() ? 0 : found->second[static_cast<size_t>(stock)]);
  return own + std::max(total(stock) + more, limit) <= limit + limit / 3;
}

}  // namespace larch::state
