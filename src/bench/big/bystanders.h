#pragma once

#include <atomic>
#include <future>

#include "base/threads/mutex.h"
#include "bench/clinic/clinic.h"

namespace larch::bench::big {

// What the clinic's sessions waited for during one stretch of time.
struct Felt {
  Histogram actions;   // Whole views, opens and saves, from their intended start.
  Histogram requests;  // All but locks.
  Histogram locks;     // Those that don't wait for a person. They may still queue behind other sessions.
};

// The clinic workload, running on threads of its own until told to finish.
class Bystanders final : private Observer {
 public:
  // Returns once the warm-up is over. The data must be loaded.
  Bystanders(Target& target, ClinicOptions options);
  Bystanders() = default;  // None.
  ~Bystanders() override { finished_ = true; }

  // Returns the waits that have ended since the last call.
  Felt take();
  Report finish();

 private:
  void on_wait(Wait kind, Duration waited) override;
  bool wants_the_end() const override { return finished_; }

  std::atomic<bool> measuring_ = false;
  std::atomic<bool> finished_ = false;
  Mutex mutex_;
  Felt felt_ ABSL_GUARDED_BY(mutex_);
  std::future<Report> run_;
};

}  // namespace larch::bench::big
