#pragma once

#include <functional>
#include <memory>
#include <string>

#include "metrics/page.h"
#include "net/loop.h"
#include "net/tls/tls.h"

namespace larch::metrics {

// Both functions run on the Loop's thread, so they may read the logic's plain counters.
struct Source {
  std::function<void(Page&)> collect;
  std::function<std::string()> trouble;  // Empty when healthy.
  std::shared_ptr<net::Tls> tls;         // Adds the certificate's expiry.
};

// Serves GET /metrics, and GET /health with 200 or 503. Adds the process's own memory and CPU time.
class Exporter {
 public:
  // Does nothing if `address` is empty. Throws std::runtime_error if it can't listen.
  Exporter(net::Loop& loop, const std::string& address, Source source);
  ~Exporter();

 private:
  class Service;
  std::shared_ptr<Service> service_;
};

}  // namespace larch::metrics
