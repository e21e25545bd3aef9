#include "server/admin/starvation_watch.h"

#include <utility>

namespace larch::server {
namespace {

constexpr Duration kPeriod = 1s;  // At least, so that one long pause counts once.
constexpr double kBadShare = 0.25;
constexpr double kGoodShare = 0.15;
constexpr unsigned kPeriodsToJudge = 3;
// The starvation may come with the lead, as under a quota, and the lead must not then go round and round.
constexpr Duration kFirstRest = 1min;
constexpr Duration kLongestRest = 1h;

std::string_view host_in(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

bool shares_host(const consensus::Raft& raft, ServerId other) {
  return host_in(raft.address_of(other)) == host_in(raft.address_of(raft.self()));
}

void StarvationWatch::measure(Instant now, Duration time_starved) {
  if (period_start_ != kNever) {
    if (now < period_start_ + kPeriod) return;
    const double share = seconds_in(time_starved - starved_before_) / seconds_in(now - period_start_);
    bad_periods_ = share >= kBadShare ? bad_periods_ + 1 : 0;
    good_periods_ = share < kGoodShare ? good_periods_ + 1 : 0;
    is_starved_ = is_starved_ ? good_periods_ < kPeriodsToJudge : bad_periods_ >= kPeriodsToJudge;
  }
  period_start_ = now;
  starved_before_ = time_starved;
}

bool StarvationWatch::is_well_fed() const {
  return good_periods_ >= kPeriodsToJudge && period_start_ >= gave_way_at_ + rest_;
}

void StarvationWatch::on_report(ServerId from, bool could_lead) {
  if (could_lead) {
    could_lead_.insert(from);
  } else {
    could_lead_.erase(from);
  }
}

std::optional<ServerId> StarvationWatch::choose_heir(Instant now, const consensus::Raft& raft) {
  if (!is_starved_ || bad_periods_ == 0 || now < next_choice_) return std::nullopt;
  next_choice_ = now + kPeriod;
  const consensus::Member* own = raft.membership().find(raft.self());
  if (own == nullptr) return std::nullopt;
  for (const consensus::Member& member : raft.membership().members) {
    if (raft.is_fit_to_lead(member.id) && member.role == consensus::Role::voter && member.site == own->site &&
        could_lead_.contains(member.id) && !shares_host(raft, member.id)) {
      const bool is_recent = std::exchange(gave_way_at_, now) > now - 2 * kLongestRest;
      rest_ = is_recent ? std::min(2 * rest_, kLongestRest) : kFirstRest;
      next_choice_ = now + rest_;
      return member.id;
    }
  }
  return std::nullopt;
}

}  // namespace larch::server
