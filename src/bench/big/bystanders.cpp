#include "bench/big/bystanders.h"

#include <utility>

namespace larch::bench::big {

Bystanders::Bystanders(Target& target, ClinicOptions options) {
  options.run.seconds = std::chrono::seconds(24h).count();
  options.observer = this;
  run_ = std::async(std::launch::async, [&target, options] { return run_clinic(target, options); });
  while (!measuring_) {
    if (run_.wait_for(10ms) == std::future_status::ready) {
      run_.get();
      throw std::runtime_error("the clinic workload ended early");
    }
  }
}

Felt Bystanders::take() {
  const MutexLock lock(mutex_);
  return std::exchange(felt_, {});
}

Report Bystanders::finish() {
  finished_ = true;
  return run_.get();
}

void Bystanders::on_wait(Wait kind, Duration waited) {
  measuring_ = true;
  const MutexLock lock(mutex_);
  if (kind == Wait::view || kind == Wait::open || kind == Wait::save) felt_.actions.record(waited);
  const bool locks = kind == Wait::try_lock || kind == Wait::lock;
  if (kind >= Wait::get) (locks ? felt_.locks : felt_.requests).record(waited);
}

}  // namespace larch::bench::big
