#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "state/ledger.h"
#include "wire/session_messages.h"

namespace larch::state {

// What all sessions draw on.
enum class Stock { sessions, lock_names, lock_bytes, lock_nodes, long_wait_names, views };

// How much of each stock the sessions of each certificate have. It follows from the other tables.
//
// Beyond its limit, a stock has a reserve of a third as much. A certificate may take from that only while it
// has no more than it would leave there. So nobody takes the last of it, and whoever has filled a table stops
// only those who have much themselves.
class Shares {
 public:
  explicit Shares(const Ledger& ledger) : ledger_(ledger) {}

  void charge_to(SessionId session, wire::CertificateHash certificate);  // With what it has already.
  void forget(SessionId session) { accounts_.erase(session); }
  wire::CertificateHash certificate_of(SessionId session) const;

  void take(SessionId session, Stock stock, size_t amount);
  void give_back(SessionId session, Stock stock, size_t amount);
  size_t total(Stock stock) const { return totals_[static_cast<size_t>(stock)]; }
  bool has_room(wire::CertificateHash certificate, Stock stock, size_t more, size_t limit) const {
    return total(stock) + more <= limit || may_use_reserve(certificate, stock, more, limit);
  }
  bool may_use_reserve(wire::CertificateHash certificate, Stock stock, size_t more, size_t limit) const;

 private:
  using Amounts = std::array<size_t, static_cast<size_t>(Stock::views) + 1>;

  struct Account {
    wire::CertificateHash certificate = 0;
    Amounts amounts{};
  };

  const Ledger& ledger_;
  absl::flat_hash_map<SessionId, Account> accounts_;
  absl::flat_hash_map<wire::CertificateHash, Amounts> amounts_;  // Of those that have anything.
  Amounts totals_{};
};

}  // namespace larch::state
