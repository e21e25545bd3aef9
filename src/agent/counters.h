#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

namespace larch::agent {

// What an agent has done since it started, and what it holds now.
struct Counters {
  uint64_t requests = 0;
  uint64_t reads_forwarded = 0;
  uint64_t refusals = 0;  // Told to retry, because of overload.
  uint64_t attachments = 0;
  uint64_t silences = 0;

  uint64_t clients = 0;
  uint64_t attached = 0;  // 1 or 0.
  uint64_t relayed = 0;   // 1 while attached through a follower.

  // Those that only rise end in _total.
  std::vector<std::pair<std::string_view, uint64_t>> named() const {
    return {{"requests_total", requests}, {"reads_forwarded_total", reads_forwarded},
            {"refusals_total", refusals}, {"attachments_total", attachments},
            {"silences_total", silences}, {"clients", clients},
            {"attached", attached},       {"relayed", relayed}};
  }
};

}  // namespace larch::agent
