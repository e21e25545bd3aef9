#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <tuple>
#include <utility>
#include <vector>

#include "agent/uplink/servers.h"
#include "wire/escrow.h"

namespace larch::agent {

// The agent's half of escrow. It sends a request to the keepers as well as the leader, and answers it itself
// once all have it on disk and its session's earlier calls are answered. All that it knows ends with the
// attachment.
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
  bool awaits_replies() const { return !awaited_.empty(); }
  // Sends it to the leader through `forward`, and to the keepers. False, and nothing is sent, if it can't go
  // into escrow.
  bool deposit(const wire::Request& request, absl::FunctionRef<void(const wire::Message&)> forward);
  // After either of these, and after passing that Reply on, call take_replies().
  bool on_receipt(const wire::Receipt& receipt);  // True if just one more will answer the call.
  Sequel on_reply(const wire::Reply& reply);
  // Those that the receipts have made sure, in each session's order.
  std::vector<wire::Reply> take_replies() { return std::exchange(replies_, {}); }

 private:
  using Call = std::tuple<wire::Route, SessionId, RequestNumber>;
  struct Awaited {
    wire::ReceiptId tag;
    size_t receipts = 0;  // Still missing. Each server gives one at most.
    bool writes = false;
    bool has_turn = false;  // The call before it has been answered.
    Result result;
    Duration in_recalls{};
    LogPoint floor;
    // As in the receipts. With the last, those ahead that the leader has logged are taken out.
    std::vector<wire::CallMark> calls_logged;
    std::vector<wire::CallMark> writes_ahead;

    bool is_answered() const { return has_turn && receipts == 0 && writes_ahead.empty(); }
  };

  void reply_early(const Call& call, const Awaited& awaited);
  void give_turn_after(Call call);

  wire::Transport& transport_;
  const Servers& servers_;
  wire::Escrow escrow_;
  wire::ReceiptId last_tag_;
  wire::BusyCounters busy_;                     // Of the leader's last Reply.
  absl::flat_hash_map<Call, Awaited> awaited_;  // Until the leader's Reply.
  std::vector<wire::Reply> replies_;
};

}  // namespace larch::agent
