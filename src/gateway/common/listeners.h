#pragma once

#include <memory>
#include <string>
#include <vector>

#include "gateway/common/translator.h"

namespace larch::gateway {

struct Service {
  std::string name;
  uint16_t port = 0;
  MakeTranslator make_translator = nullptr;
};

// Serves foreign protocols on 127.0.0.1, on a thread of its own, as a client of the agent at a socket.
// It admits the users whom that socket would.
// Destroying it closes the connections and leaves their locks to their leases.
class Listeners {
 public:
  // Throws std::runtime_error if a port can't be had.
  Listeners(const std::vector<Service>& services, const PortSettings& settings);
  ~Listeners();

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace larch::gateway
