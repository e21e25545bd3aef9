#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/async_client.h"

namespace larch::bench {

class ClinicActions;
class ClinicData;

// One client's way to the system under test. It outlives its sessions.
class Connection {
 public:
  virtual ~Connection() = default;
  virtual std::unique_ptr<AsyncSession> open() = 0;
};

// The system under test: Larch, or a peer behind one of the drivers in bench/.
class Target {
 public:
  virtual ~Target() = default;
  // Connections go to the system's entry points in turn, by `number`.
  virtual std::unique_ptr<Connection> connect(net::Loop& loop, int number) = 0;
  virtual int entry_points() const = 0;
  // Pages, subtree locks and conditions, which the pipelined style and the final check need.
  virtual bool has_whole_tree() const = 0;
  // If not null, the clinic's actions as programs that run inside the sessions, in place of any style.
  virtual std::unique_ptr<ClinicActions> own_actions(const ClinicData& data, bool saves_may_break);
};

// Throws if a socket is missing. Without `local_cache`, every read goes at least as far as the agent.
std::unique_ptr<Target> larch_target(std::vector<std::string> agents, bool local_cache);

// The agents' sockets of a cluster that `larch up` started.
std::vector<std::string> agents_in(const std::string& folder);

}  // namespace larch::bench
