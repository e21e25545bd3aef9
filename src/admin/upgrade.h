#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/client.h"

// Who runs which release, and the raising of the cluster's format.
namespace larch::admin {

struct Releases {
  struct Process {
    std::string kind;     // server, agent, archive, tool or program.
    std::string release;  // Empty if it did not answer.
    std::string machine;  // A server's address.
    uint64_t id = 0;      // Of a server, or else of the process.
    std::string program;
    auto operator<=>(const Process&) const = default;
  };

  uint32_t format = 0;
  uint32_t newest_format = 0;  // That any server, or this tool, could use.
  std::string newest_release;
  std::vector<std::string> obstacles;  // To the next format.
  std::set<std::string> old_copiers;   // Those that the leader doesn't know, as they copy from others.
  std::set<uint64_t> closed;           // Servers that can't go back, after a confirmation that didn't finish.
  std::vector<Process> processes;

  std::string to_text() const;
  std::string to_json() const;
};

Releases survey_releases(Client& client);

// Returns once the leader has applied it. Throws Error if anything is in the way.
void raise_format(Client& client, uint32_t to);

}  // namespace larch::admin
