#pragma once

#include <string>

#include "admin/status.h"

namespace larch::admin {

// The screens of `larch top`. Each has the rates since the one before.
class Top {
 public:
  explicit Top(Client& client);
  std::string next_screen();

 private:
  std::string format_load(const ClusterStatus& status, Duration elapsed) const;

  Client& client_;
  ClusterStatus previous_;
  Instant previous_time_;
};

}  // namespace larch::admin
