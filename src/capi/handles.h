#pragma once

#include <atomic>

#include "capi/larch.h"
#include "client/client.h"
#include "client/loop/origin.h"

namespace larch::capi {

using client::Origin;

// A key taken apart for a larch_ref to point into.
class Parts {
 public:
  larch_ref assign(std::string_view key);

 private:
  std::string text_;
  std::vector<larch_bytes> parts_;
};

// None for LARCH_FOREVER, and for a time so long (24 days) that a deadline might overflow.
inline Timeout timeout_of(int64_t milliseconds) {
  return milliseconds < 0 || milliseconds > INT32_MAX ? Timeout() : Timeout(milliseconds);
}

inline std::string_view view_of(larch_bytes bytes) { return {bytes.data, bytes.size}; }

}  // namespace larch::capi

// NOLINTBEGIN(readability-identifier-naming): the C header names these.
struct larch_client {
  larch::Client client;
  larch::capi::Origin origin;
};

struct larch_session {
  std::optional<larch::Session> session;  // None if its client was inherited, and then so is `origin`.
  larch::capi::Origin origin;
};

struct larch_walk {
  std::variant<larch::Result, larch::Walk> walk;  // Or why it could not start.
  larch::capi::Origin origin;
};

struct larch_call {
  larch::Result result;
  std::optional<larch::Ticket> ticket;  // None once `result` is set.
  std::optional<larch::Ticket> unread;  // That of a failure or a warning, until the program reads `result`.
  std::shared_ptr<std::atomic<bool>> notified;
  larch::capi::Origin origin;
  uint64_t name = 0;  // As its ticket gave it.
  larch::capi::Parts parts;
  std::optional<larch::Nodes::Iterator> next_node;
};
// NOLINTEND(readability-identifier-naming)
