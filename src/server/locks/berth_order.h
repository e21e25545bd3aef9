#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "server/transactions/claims.h"

namespace larch::server {

// A name's berths are granted together, and their owners' claims then race each other here. This lets those
// claims into the line in the order of the berths. One that is slow to come is passed.
class BerthOrder {
 public:
  using Submit = std::function<void(Claims::Turn&&)>;
  static constexpr Duration kPatience = 300ms;  // From its grant.

  explicit BerthOrder(Submit submit) : submit_(std::move(submit)) {}

  void on_granted(Instant now, SessionId session, const Key& name);
  void on_claim(Claims::Turn&& claim);  // Of any session.
  void on_request(SessionId session);   // So no claim is coming.
  Instant poll(Instant now);

 private:
  struct Place {
    SessionId session;
    std::string name;
    Instant until;
    bool is_expected = true;
    std::optional<Claims::Turn> claim;
  };

  void stop_expecting(Place& place);

  const Submit submit_;
  std::deque<Place> places_;  // By age.
  absl::flat_hash_map<SessionId, Place*> expected_;
  absl::flat_hash_map<std::string, std::deque<Place*>> lines_;  // The first of each is expected.
};

}  // namespace larch::server
