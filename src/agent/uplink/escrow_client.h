#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>

#include "agent/uplink/servers.h"

namespace larch::agent {

// The agent's half of escrow. It sends a blind request to the keepers as well as the leader, and answers it
// itself once all have it on disk. All that it knows ends with the attachment.
class EscrowClient {
 public:
  enum class Sequel {
    pass_on,
    drop,           // The client has had it.
    contradiction,  // Only a client that uses a number twice can cause this. The cache can't be trusted.
  };

  EscrowClient(wire::Transport& transport, const Servers& servers)
      : transport_(transport), servers_(servers) {}

  void on_escrow(wire::Escrow escrow) { escrow_ = std::move(escrow); }
  void on_detached();
  // What the leader should get in its place, if it has been deposited.
  std::optional<wire::Escrowed> deposit(const wire::Request& request);
  // The Reply, if that was the last one missing.
  std::optional<wire::Reply> on_receipt(const wire::Receipt& receipt);
  Sequel on_reply(const wire::Reply& reply);

 private:
  struct Awaited {
    uint64_t tag = 0;
    size_t receipts = 0;  // Still missing. Each server gives one at most.
    bool writes = false;
  };

  wire::Transport& transport_;
  const Servers& servers_;
  wire::Escrow escrow_;
  uint64_t last_tag_ = 0;
  // Until the leader's Reply.
  absl::flat_hash_map<std::tuple<wire::Route, SessionId, RequestNumber>, Awaited> awaited_;
};

}  // namespace larch::agent
