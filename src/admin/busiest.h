#pragma once

#include <string>
#include <vector>

#include "admin/status.h"
#include "admin/table.h"
#include "usage/waits.h"
#include "wire/usage.h"

namespace larch::admin {

// What the agents have lately reported, as efforts in one minute.
struct Busiest {
  struct Machine {
    std::string name;
    std::string certificate;
    wire::Effort effort;
  };

  std::vector<wire::SessionEffort> sessions;
  std::vector<Machine> machines;
  std::vector<wire::GlobalEffort> globals;
  usage::Waits waits;  // Of the last four seconds.
};

// A server that doesn't answer adds nothing.
Busiest fetch_busiest(Client& client, const std::vector<ServerId>& servers);

std::string format_waits(const usage::Waits& waits);
// Three tables, each of up to `most` rows.
std::string format_busiest(Client& client, ServerId leader, Busiest busiest, size_t most);

// For a list from fetch_sessions(): gives each its rates and routine, and puts the busiest first.
std::string with_efforts(const std::string& sessions, std::vector<wire::SessionEffort> efforts);

}  // namespace larch::admin
