#include "state/frozen/locks/expired_holds.h"

#include <functional>

namespace larch::state::old {
namespace {

constexpr auto kNone = [](const Hold& /*hold*/) { return false; };

}  // namespace

ExpiredHolds::ExpiredHolds(Ledger& ledger, const Rows& rows, const LockIndex& index)
    : ledger_(ledger), index_(index), last_expiry_(rows.only<Expiry>(Table::expiry_counter)) {
  rows.for_each<SessionId, Expiry>(Table::expired_holders, [this](SessionId session, Expiry expiry) {
    in_order_.insert(expiries_[session] = expiry);
  });
  rows.for_each<Name, Expiry>(Table::spoken_for, [this](const Name& name, Expiry expiry) {
    spoken_in_order_.emplace(spoken_for_[name.mode][name.bytes] = expiry, name.mode, name.bytes);
  });
}

void ExpiredHolds::add(SessionId session) {
  in_order_.insert(expiries_[session] = ++last_expiry_);
  ledger_.put(Table::expiry_counter, OnlyRow{}, last_expiry_);
  ledger_.insert(Table::expired_holders, session, last_expiry_);
  sieve_.forget_all();
}

bool ExpiredHolds::remove(const Hold& hold) {
  const SessionId session = hold.place_by_age->session;
  const auto expiry = expiries_.find(session);
  if (expiry == expiries_.end()) return true;
  const bool owes = !sift(hold);
  if (index_.holds_of(session).size() == 1) {
    in_order_.erase(expiry->second);
    expiries_.erase(expiry);
    ledger_.erase(Table::expired_holders, session);
  }
  return owes;
}

void ExpiredHolds::speak_for(LockMode held, const std::string& name) {
  Expiry& through = spoken_for_[held][name];
  spoken_in_order_.erase({through, held, name});
  through = last_expiry_;
  spoken_in_order_.emplace(through, held, name);
  ledger_.put(Table::spoken_for, Name{held, name}, through);
}

void ExpiredHolds::forget_needless(size_t most) {
  for (; most > 0 && !spoken_in_order_.empty(); --most) {
    const auto& [through, held, name] = *spoken_in_order_.begin();
    if (!in_order_.empty() && *in_order_.begin() <= through) return;
    ledger_.erase(Table::spoken_for, Name{held, name});
    spoken_for_[held].erase(name);
    spoken_in_order_.erase(spoken_in_order_.begin());
  }
}

bool ExpiredHolds::owes_at(LockMode held, std::string_view name) const {
  return !empty() &&
         sieve_.find_at(index_, held, name, std::bind_front(&ExpiredHolds::sift, this), kNone) != nullptr;
}

bool ExpiredHolds::owes_overlapping(LockMode held, std::string_view name) const {
  return !empty() && sieve_.find_overlapping(index_, held, name, std::bind_front(&ExpiredHolds::sift, this),
                                             kNone) != nullptr;
}

std::optional<std::string_view> ExpiredHolds::sift(const Hold& hold) const {
  const HoldRef& held = *hold.place_by_age;
  const auto expiry = expiries_.find(held.session);
  if (expiry == expiries_.end()) return "";
  std::optional<std::string_view> speaker;
  any_above(spoken_for_[held.mode], *held.name, [&](const std::string& name, Expiry through) {
    if (expiry->second <= through) speaker = name;
    return speaker.has_value();
  });
  return speaker;
}

}  // namespace larch::state::old
