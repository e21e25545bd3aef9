#pragma once

#include <future>
#include <string>
#include <vector>

#include "bench/options.h"

// A trip is the floor of one durable write: a bare exchange with two servers at once, each of which syncs
// before it answers. It uses none of Larch's network or storage code, so a wait in trips leaves out the
// hosts' share.
namespace larch::bench {

// Answers each message once it has synced it to a scratch file in the folder. Never returns.
[[noreturn]] void serve_trips(const std::string& address, const std::string& folder);

// Makes trips on a thread of its own while a run is measured, if the options name servers for that.
class TripProbe {
 public:
  // Throws if a server can't be reached.
  explicit TripProbe(const RunOptions& options);
  ~TripProbe();

  void start(const Schedule& schedule);
  // After the schedule's end. A server that is lost ends the probing, and not the run.
  void add_to(Report& report);

 private:
  struct Servers;
  std::unique_ptr<Servers> servers_;
  Duration gap_{};
  std::future<Histogram> trips_;
};

}  // namespace larch::bench
