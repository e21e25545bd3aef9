#include "client/runs/forecasts.h"

#include <algorithm>
#include <utility>

namespace larch::client {
namespace {

constexpr int kDoubtAfterMistake = 4;  // It costs several others a try.

}  // namespace

void Forecasts::on_set(const Set& set, std::optional<std::string_view> stored) {
  if (const auto earlier = std::ranges::find(changes_, set.key, &Change::key); earlier != changes_.end()) {
    earlier->forecast = Forecast::between(set.key, earlier->before, set.value);
  } else if (stored && changes_.size() < kMaxForecasts) {
    if (auto forecast = Forecast::between(set.key, *stored, set.value))
      changes_.push_back({set.key, std::string(*stored), std::move(forecast)});
  }
  if (drawn_.size() < kMaxClaimedLocks && std::ranges::count(changes_, set.key, &Change::key) > 0)
    drawn_.push_back(set);
}

void Forecasts::start_over() {
  changes_.clear();
  drawn_.clear();
}

bool Forecasts::has_drawn(const Key& record) const {
  return record.depth() > 0 && std::ranges::any_of(drawn_, [&](const Set& counter) {
           const bool is_beside =
               counter.key.bytes == record.parent_bytes() ||
               (counter.key.depth() > 0 && counter.key.parent_bytes() == record.parent_bytes());
           return is_beside && counter.key != record && counter.value == record.last_subscript();
         });
}

std::vector<Forecast> Forecasts::end_try(bool had_turn) {
  std::vector<Forecast> made;
  for (Change& change : std::exchange(changes_, {})) {
    if (change.forecast) made.push_back(*std::move(change.forecast));
  }
  for (const Forecast& earlier : std::exchange(last_, made)) {
    if (!had_turn) break;
    if (std::ranges::count(made, earlier) > 0) {
      unforeseeable_.lessen(earlier.key.bytes);
    } else {
      unforeseeable_.raise(earlier.key.bytes, kDoubtAfterMistake);
    }
  }
  std::erase_if(made, [this](const Forecast& each) { return unforeseeable_.has(each.key.bytes); });
  return made;
}

}  // namespace larch::client
