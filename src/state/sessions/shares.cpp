#include "state/sessions/shares.h"

#include "base/check.h"
#include "state/entry.h"

namespace larch::state {

void Shares::charge_to(SessionId session, wire::CertificateHash certificate) {
  const Amounts had = accounts_[session].amounts;
  for (size_t stock = 0; stock < had.size(); ++stock)
    give_back(session, static_cast<Stock>(stock), had[stock]);
  accounts_[session].certificate = certificate;
  for (size_t stock = 0; stock < had.size(); ++stock) take(session, static_cast<Stock>(stock), had[stock]);
}

wire::CertificateHash Shares::certificate_of(SessionId session) const {
  const auto found = accounts_.find(session);
  return found == accounts_.end() ? 0 : found->second.certificate;
}

void Shares::take(SessionId session, Stock stock, size_t amount) {
  if (amount == 0) return;
  Account& account = accounts_[session];
  for (Amounts* each : {&account.amounts, &amounts_[account.certificate], &totals_})
    (*each)[static_cast<size_t>(stock)] += amount;
}

void Shares::give_back(SessionId session, Stock stock, size_t amount) {
  if (amount == 0) return;
  Account& account = accounts_.at(session);
  LARCH_CHECK(account.amounts[static_cast<size_t>(stock)] >= amount);
  const auto own = amounts_.find(account.certificate);
  for (Amounts* each : {&account.amounts, &own->second, &totals_})
    (*each)[static_cast<size_t>(stock)] -= amount;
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
