#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace larch::omi {

struct PortSettings {
  uint16_t port = 0;
  std::string socket;                  // The agent's.
  std::vector<std::string> databases;  // The environments that mean the tree, beside the empty one.
};

// Serves OMI on 127.0.0.1, on a thread of its own, as a client of the agent. It admits the users whom the
// agent's socket would. Destroying it closes the connections and leaves their locks to their leases.
class Listener {
 public:
  explicit Listener(const PortSettings& settings);  // Throws std::runtime_error if the port can't be had.
  ~Listener();

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace larch::omi
