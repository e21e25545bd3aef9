#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace larch {

// How a request ended. Unless it is `ok` or `outcome_unknown`, the request changed nothing.
enum class Status : uint8_t {
  ok,
  retry,             // Refused for now. The library sends it again, so callers never see this.
  invalid,           // A bad reference or argument.
  limit,             // Over a stated limit, or a sum that can't be stored exactly.
  condition_failed,  // Of an atomic group.
  lock_timeout,
  cancelled,
  deadlock,
  aborted,          // Queued behind a lock that failed.
  expired,          // The session's lease ran out, or it was closed.
  unknown_session,  // Never opened, forgotten, or the wrong secret.
  view_lost,
  unavailable,      // The caller's time ran out, or the disks are full. It did not apply, so retry.
  outcome_unknown,  // The caller's time ran out, and the request may have applied or may yet.
  conflict,         // What a transaction read has changed, or a lock that it takes is not free. Run it again.
  denied,           // The certificate's rights don't permit it.
};
constexpr Status last_value(Status /*any*/) { return Status::denied; }
// So a later release may add only statuses that mean that nothing changed. Their messages still arrive.
constexpr Status unknown_value(Status /*any*/) { return Status::invalid; }

std::string_view name_of(Status status);

class Error : public std::runtime_error {
 public:
  Error(Status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  Status status() const { return status_; }

 private:
  Status status_;
};

}  // namespace larch
