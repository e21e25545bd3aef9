#include "gateway/omi/port/suspects.h"

#include <algorithm>
#include <optional>

namespace larch::omi {
namespace {

// What a process sent just before it came to rest has arrived by this much later.
constexpr Duration kLongestDelivery = 500ms;
constexpr Duration kLongestUncounted = 20ms;  // Of a thread that is on a processor.
constexpr Duration kLongestStart = 2s;        // In which files come and go too quickly to count.
constexpr size_t kMostTimes = 16;
constexpr uint32_t kMostStartsInTick = 4096;  // Ids wrap round.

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

void Suspect::descend_from(const Suspect& parent) {
  parent_ =
      std::make_shared<Suspect>(parent.id_, parent.inner_id_, parent.earliest_start_, parent.latest_start_);
  openings_ = parent.openings_;
  last_.began = std::min(earliest_start_, parent.last_.began);
}

void Suspect::on_glance(const Glance& glance) {
  const bool was_starting = last_.began < latest_start_ + kLongestStart;
  if (was_starting || glance.open_files == 0 || glance.open_files > last_.open_files)
    openings_.push_back({last_.began, glance.ended});
  if (openings_.size() > kMostTimes) {
    openings_[1].from = openings_[0].from;
    openings_.erase(openings_.begin());
  }
  if (glance.work == last_.work && (glance.work > 0s || (glance.is_stopped && last_.is_stopped))) {
    rest_.to = glance.began - kLongestUncounted;
  } else {
    if (rest_.to > rest_.from + kLongestDelivery) earlier_rests_.push_back(rest_);
    if (earlier_rests_.size() > kMostTimes)
      earlier_rests_.erase(
          std::ranges::min_element(earlier_rests_, {}, [](const Time& rest) { return rest.to - rest.from; }));
    rest_ = {glance.ended, glance.ended};
  }
  last_ = glance;
}

bool Suspect::started_after(Instant when, uint32_t newest_process) const {
  const bool is_newer = newest_process != 0 && id_ - newest_process - 1 < kMostStartsInTick;
  return when < (is_newer ? latest_start_ : earliest_start_);
}

bool Suspect::may_be_among(const Readers& readers) const {
  const auto is_listed = [&](const Suspect& each) { return std::ranges::count(readers.ids, each.id_) > 0; };
  const auto is_later = [&](const Suspect& each) {
    return each.started_after(readers.as_of, readers.newest_process);
  };
  if (readers.ids.empty() || readers.is_hearsay || is_listed(*this)) return true;
  return is_later(*this) && (!parent_ || is_listed(*parent_) || is_later(*parent_));
}

bool Suspect::may_have_sent(const LastRequest& request) const {
  if (started_after(request.came, request.newest_process)) return false;
  const auto covers = [&](const Time& rest) {
    return rest.from + kLongestDelivery <= request.came && request.came <= rest.to;
  };
  return !covers({rest_.from, is_stopped() ? kNever : rest_.to}) &&
         std::ranges::none_of(earlier_rests_, covers);
}

bool Suspect::may_have_connected(Instant when) const {
  return when > last_.began || std::ranges::any_of(openings_, [&](const Time& time) {
           return time.from <= when && when <= time.to;
         });
}

// A client id such as 1 may be some process's by chance.
Liveness judge(std::span<const Suspect* const> holders, std::span<const Suspect* const> hidden,
               uint32_t named, const LastRequest& request, const Readers& readers) {
  const auto is_sender = [&](const Suspect& each) { return each.may_have_sent(request); };
  const auto is_named = [&](const Suspect& each) {
    return each.goes_by(named) &&
           (!holders.empty() || ((named >= kFirstCommonId || each.is_stopped()) && is_sender(each)));
  };
  const auto suspects = holders.empty() ? hidden : holders;
  if (const auto state = state_of(suspects, is_named)) return *state;
  const auto is_reader = [&](const Suspect& each) { return is_sender(each) && each.may_be_among(readers); };
  const bool was_passed_on = !state_of(suspects, is_reader);
  const auto fits = [&](const Suspect& each) { return was_passed_on ? is_sender(each) : is_reader(each); };
  const auto state = state_of(suspects, fits).value_or(Liveness::unknown);
  if (state != Liveness::unknown || !holders.empty()) return state;
  // This only breaks a tie, since a process may be passed a socket, or close a file as it opens one.
  const auto has_socket = [&](const Suspect& each) {
    return fits(each) && request.connected && each.may_have_connected(*request.connected);
  };
  return state_of(suspects, has_socket).value_or(Liveness::unknown);
}

}  // namespace larch::omi
