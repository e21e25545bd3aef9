#include "client/session/missed_writes.h"

#include <algorithm>
#include <utility>

namespace larch::client {

void MissedWrites::on_failed(uint64_t serial, const Result& failure) { missed_[serial] = {failure}; }

void MissedWrites::on_heard(uint64_t serial) {
  const auto found = missed_.find(serial);
  if (found == missed_.end()) return;
  found->second.taken = true;
  found->second.heard = serial > given_up_through_ || serial <= left_through_;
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
  if (std::exchange(left_through_, given_up_through_) == given_up_through_) return;
  std::erase_if(missed_,
                [this](const auto& entry) { return entry.first <= left_through_ && entry.second.taken; });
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
