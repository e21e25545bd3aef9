#include "server/locks/berth_order.h"

#include "base/planted.h"

namespace larch::server {

void BerthOrder::on_granted(Instant now, SessionId session, const Key& name) {
  if (planted(Bug::claim_out_of_berth_order)) return;
  on_request(session);
  Place& place = places_.emplace_back(Place{session, name.bytes, now + kPatience});
  expected_[session] = &place;
  lines_[name.bytes].push_back(&place);
}

void BerthOrder::on_claim(Claims::Turn&& claim) {
  const auto found = expected_.find(claim.reads.session.id);
  if (found == expected_.end()) return submit_(std::move(claim));
  found->second->claim = std::move(claim);
  stop_expecting(*found->second);
}

void BerthOrder::on_request(SessionId session) {
  if (const auto found = expected_.find(session); found != expected_.end()) stop_expecting(*found->second);
}

void BerthOrder::stop_expecting(Place& place) {
  place.is_expected = false;
  expected_.erase(place.session);
  std::deque<Place*>& line = lines_.at(place.name);
  for (; !line.empty() && !line.front()->is_expected; line.pop_front()) {
    if (auto claim = std::exchange(line.front()->claim, {})) submit_(*std::move(claim));
  }
  if (line.empty()) lines_.erase(place.name);
}

Instant BerthOrder::poll(Instant now) {
  for (; !places_.empty(); places_.pop_front()) {
    Place& oldest = places_.front();
    if (oldest.is_expected && now < oldest.until) return oldest.until;
    if (oldest.is_expected) stop_expecting(oldest);
  }
  return kNever;
}

}  // namespace larch::server
