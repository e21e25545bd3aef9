#include "gateway/omi/port/suspects.h"

#include <algorithm>
#include <optional>

namespace larch::omi {
namespace {

// What a process sent just before it came to rest has arrived by this much later.
constexpr Duration kLongestDelivery = 500ms;
constexpr size_t kMostRests = 16;
constexpr uint32_t kMostStartsInTick = 4096;  // Ids wrap round.
constexpr uint32_t kFirstCommonId = 300;      // Linux gives out lower ones only as it starts.

// Nothing if none of them fits.
std::optional<Liveness> state_of(std::span<const Suspect* const> suspects, const auto& fits) {
  std::optional<Liveness> state;
  for (const Suspect* each : suspects) {
    if (!fits(*each)) continue;
    const Liveness own = each->is_stopped() ? Liveness::stopped : Liveness::runs;
    state = state.value_or(own) == own ? own : Liveness::unknown;
  }
  return state;
}

}  // namespace

void Suspect::on_glance(const Glance& glance) {
  if (glance.switches != 0 && glance.switches == last_.switches) {
    present_.to = glance.began;
  } else {
    if (present_.to > present_.from + kLongestDelivery) earlier_.push_back(present_);
    if (earlier_.size() > kMostRests)
      earlier_.erase(
          std::ranges::min_element(earlier_, {}, [](const Rest& rest) { return rest.to - rest.from; }));
    present_ = {glance.ended, glance.ended};
  }
  last_ = glance;
}

bool Suspect::may_have_sent(const LastRequest& request) const {
  const bool is_newer = request.newest_process != 0 && id_ - request.newest_process - 1 < kMostStartsInTick;
  if (request.came < (is_newer ? latest_start_ : earliest_start_)) return false;
  const auto covers = [&](const Rest& rest) {
    return rest.from + kLongestDelivery <= request.came && request.came <= rest.to;
  };
  return !covers({present_.from, is_stopped() ? kNever : present_.to}) &&
         std::ranges::none_of(earlier_, covers);
}

// A client id such as 1 may be some process's by chance.
Liveness judge(std::span<const Suspect* const> holders, std::span<const Suspect* const> hidden,
               uint32_t named, const LastRequest& request) {
  const auto is_sender = [&](const Suspect& each) { return each.may_have_sent(request); };
  const auto is_named = [&](const Suspect& each) {
    return each.goes_by(named) && (!holders.empty() || (named >= kFirstCommonId && is_sender(each)));
  };
  const auto suspects = holders.empty() ? hidden : holders;
  if (const auto state = state_of(suspects, is_named)) return *state;
  return state_of(suspects, is_sender).value_or(Liveness::unknown);
}

}  // namespace larch::omi
