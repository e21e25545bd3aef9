#include "server/escrow/deposit_index.h"

#include "base/check.h"
#include "wire/escrow.h"

namespace larch::server {
namespace {

constexpr size_t kMostConditions = 1024;

}  // namespace

bool DepositIndex::has_room_for(const Command& command) const {
  return conditions_ + conditions_in(command) <= kMostConditions;
}

bool DepositIndex::conflicts_with(SessionId session, const std::vector<Access>& accesses) const {
  bool found = false;
  for (const Access& access : accesses) {
    spans_.for_overlapping(access.span, [&](const Span& /*span*/, const Place& place) {
      const auto [held, kind] = place;
      const bool overwrites = access.kind == Access::Kind::write && held->may_be_overwritten;
      found = found || (held->session != session && conflict(kind, access.kind) && !overwrites);
    });
  }
  return found;
}

std::vector<wire::CallMark> DepositIndex::writes_of_others(SessionId session,
                                                           const std::vector<Access>& accesses) const {
  std::vector<wire::CallMark> writes;
  for (const auto& each : held_) {
    const Held& held = each.second;
    if (!held.write || held.session == session) continue;
    const auto overwrites = [&](const Access& access) {
      return access.kind == Access::Kind::write && access.span.overlaps(held.accesses.front().span);
    };
    if (!held.may_be_overwritten || std::ranges::none_of(accesses, overwrites)) writes.push_back(*held.write);
  }
  return writes;
}

void DepositIndex::add(const wire::Request& request, std::vector<Access> accesses) {
  Held& held = held_
                   .emplace(std::pair(request.session.id, request.number),
                            Held{request.session.id, std::move(accesses),
                                 changes_one_key(request.command) && wire::is_serial(request),
                                 conditions_in(request.command)})
                   ->second;
  if (!updates_of(request.command).empty())
    held.write = wire::mark_of_call(request.session.id, request.number);
  LARCH_CHECK(!held.write || !held.accesses.empty());
  conditions_ += held.conditions;
  LARCH_CHECK(conditions_ <= kMostConditions);
  for (const Access& access : held.accesses) spans_.insert(access.span, {&held, access.kind});
}

void DepositIndex::drop(absl::FunctionRef<bool(SessionId, RequestNumber)> is_settled) {
  std::erase_if(held_, [&](const auto& each) {
    const auto& [call, held] = each;
    if (!is_settled(call.first, call.second)) return false;
    for (const Access& access : held.accesses) spans_.erase(access.span, {&held, access.kind});
    LARCH_CHECK(conditions_ >= held.conditions);
    conditions_ -= held.conditions;
    return true;
  });
  LARCH_CHECK(!held_.empty() || (spans_.empty() && conditions_ == 0));
}

}  // namespace larch::server
