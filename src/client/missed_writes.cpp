#include "client/missed_writes.h"

#include <algorithm>

namespace larch::client {

void MissedWrites::on_failed(uint64_t serial, const Result& failure) {
  if (serial > left_through_) missed_[serial] = {failure};
}

void MissedWrites::on_heard(uint64_t serial) {
  const auto found = missed_.find(serial);
  if (found != missed_.end() && serial > given_up_through_) found->second.heard = true;
}

void MissedWrites::on_barrier_given_up(uint64_t through, MissedWrites& whole) {
  given_up_through_ = std::max(given_up_through_, through);
  whole.given_up_through_ = std::max(whole.given_up_through_, through);
  // The barrier's failure may have replaced the write's, as one exception does another.
  for (auto& [serial, missed] : missed_) {
    missed.heard = false;
    if (const auto found = whole.missed_.find(serial); found != whole.missed_.end())
      found->second.heard = false;
  }
}

void MissedWrites::on_new_write() {
  left_through_ = given_up_through_;
  missed_.erase(missed_.begin(), missed_.upper_bound(left_through_));
}

std::optional<Result> MissedWrites::report(uint64_t through, MissedWrites& whole) {
  std::optional<Result> first;
  while (!missed_.empty() && missed_.begin()->first <= through) {
    auto entry = missed_.extract(missed_.begin());
    whole.missed_.erase(entry.key());
    if (!first && !entry.mapped().heard) first = std::move(entry.mapped().failure);
  }
  return first;
}

}  // namespace larch::client
