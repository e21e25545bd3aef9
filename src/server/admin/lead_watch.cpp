#include "server/admin/lead_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr int kTripsInSave = 8;  // To the leader, for each commit.
constexpr int kFarBetter = 3;
constexpr Duration kLeastCost = 200ms;  // Below this, a handover costs more than it is likely to save.
constexpr int kDoubtOfRound = 2;        // A good round takes one off, so a fault that comes and goes adds up.
constexpr int kRoundsToJudge = 6;
// On a crowded host any one thread may go without a processor for a while, and an only agent's own link may
// lose only the leader's packets.
constexpr int kRoundsToRuleOutChance = 20;
// On an agent's own bad link, the busy connection to the leader loses the same packet again and again.
constexpr Duration kLongestTrip = 500ms;
constexpr Duration kBetweenSites = 150ms;  // At most.
constexpr double kOverloaded = 0.6;
constexpr Duration kTimingsAreNews = 1500ms;
constexpr size_t kLeastJury = 5;
constexpr size_t kMostJurors = 64;
constexpr Duration kBetweenTries = 5s;
// The slowness may come with the lead, which must not then go round and round.
constexpr Duration kFirstRest = 1min;
constexpr Duration kLongestRest = 1h;

Duration cost_of(Duration trip, const wire::Pace& pace, Duration wire::Waits::*which, bool disk_alone) {
  const auto sane = [](Duration wait) { return std::clamp(wait, Duration{}, wire::kLongestWait); };
  const Duration network = kTripsInSave * sane(std::max(trip, pace.stall.*which)) + sane(pace.quorum.*which);
  return sane(pace.disk.*which) + (disk_alone ? Duration{} : network);
}

wire::Waits trip_to(const std::vector<wire::Timings::Of>& servers, ServerId server) {
  const auto found = std::ranges::find(servers, server, &wire::Timings::Of::server);
  return found != servers.end() ? found->waits : wire::Waits{wire::kLongestWait, wire::kLongestWait};
}

}  // namespace

std::string LeadWatch::Verdict::advice() const {
  return fmt::format("This server adds about {} ms to a save, where server {} would add {}. Check its {}.",
                     own_cost / 1ms, heir.value, heirs_cost / 1ms,
                     is_for_disk ? "disk" : "network and its host");
}

void LeadWatch::on_timings(Instant now, wire::Timings&& timings) {
  if (timings.servers.size() <= consensus::kMaxMembers &&
      (jurors_.size() < kMostJurors || jurors_.contains(timings.agent)))
    jurors_[timings.agent] = {now, std::move(timings.servers)};
}

// The verdict of the middle agent, if most have lately found `quick` far better, and several still do. Lost
// packets hold up different agents at different times.
std::optional<LeadWatch::Verdict> LeadWatch::compare(Side slow, Side quick,
                                                     Duration least_cost_of_quick) const {
  const bool disk_alone = shares_host(raft_, slow.id == raft_.self() ? quick.id : slow.id);
  // The distance to the preferred site is the operator's choice.
  const bool is_chosen =
      raft_.membership().is_preferred(slow.id) && !raft_.membership().is_preferred(quick.id);
  const Duration excused = is_chosen ? kBetweenSites : Duration{};
  std::vector<Verdict> verdicts;
  size_t lately_outdone = 0;
  const auto weigh = [&](wire::Waits trip_to_slow, Duration trip_to_quick) {
    const Duration heirs = std::max(cost_of(trip_to_quick, quick.echo.pace, &wire::Waits::lately, disk_alone),
                                    least_cost_of_quick);
    const auto own = [&](Duration wire::Waits::*which) {
      return cost_of(std::min(trip_to_slow.*which, kLongestTrip) - excused, slow.echo.pace, which,
                     disk_alone);
    };
    const Duration too_much = std::max(kLeastCost, kFarBetter * std::min(heirs, kLongestRest));
    if (own(&wire::Waits::lately) < too_much) return false;
    ++lately_outdone;
    if (const Duration cost = own(&wire::Waits::now); cost >= too_much)
      verdicts.push_back({quick.id, cost, heirs, slow.echo.pace.disk.now >= cost / 2});
    return true;
  };
  Duration least_trip_to_quick = jurors_.empty() ? Duration{} : wire::kLongestWait;
  for (const auto& [agent, juror] : jurors_) {
    const Duration trip_to_quick = trip_to(juror.servers, quick.id).lately;
    least_trip_to_quick = std::min(least_trip_to_quick, trip_to_quick);
    weigh(trip_to(juror.servers, slow.id), trip_to_quick);
  }
  // The rest are idle, or of release 0.9.0. The servers' own trips stand for theirs.
  const size_t jury = std::max(jurors_.size(), std::clamp<size_t>(agents_, 1, kLeastJury));
  for (size_t absent = jurors_.size(); absent < jury; ++absent) {
    if (!weigh(slow.echo.pace.quorum, std::max(least_trip_to_quick, quick.echo.pace.quorum.lately)))
      weigh({}, least_trip_to_quick);
  }
  LARCH_CHECK(verdicts.size() <= lately_outdone && lately_outdone <= jury);
  const size_t several = std::min(jury, std::max<size_t>(2, jury / 4));
  if (verdicts.empty() ||
      (!planted(Bug::heed_one_agent) && (lately_outdone <= jury / 2 || verdicts.size() < several)))
    return std::nullopt;
  std::ranges::sort(verdicts, {}, &Verdict::own_cost);
  return verdicts[verdicts.size() / 2];
}

bool LeadWatch::outdoes(Instant now, ServerId other) const {
  const wire::Echo* echo = meter_.of(now, other);
  return echo != nullptr && echo->as_leader > Duration{} &&
         compare({other, *echo}, {raft_.self(), meter_.own()}, {});
}

std::optional<LeadWatch::Verdict> LeadWatch::judge(Instant now, double strain, size_t agents) {
  agents_ = agents;
  std::erase_if(jurors_, [&](const auto& juror) { return juror.second.heard <= now - kTimingsAreNews; });
  outdone_.reset();
  if (std::exchange(term_, raft_.term()) != term_ || !raft_.is_leader()) {
    doubts_.clear();
    next_try_ = now;
    return std::nullopt;
  }
  // Its own work would make any leader late. Neither figure shows that alone: a starved thread is strained,
  // and an idle one may spin.
  const bool is_overloaded = std::min(strain, meter_.processor_share()) >= kOverloaded;
  const Side self{raft_.self(), meter_.own()};
  std::optional<Verdict> best;
  for (const consensus::Member& member : raft_.membership().members) {
    const wire::Echo* echo = meter_.of(now, member.id);
    if (!member.voter || member.role != consensus::Role::voter) continue;
    auto verdict = echo != nullptr ? compare(self, {member.id, *echo}, {}) : std::nullopt;
    if (verdict && is_overloaded && !verdict->is_for_disk) verdict.reset();
    const bool may_be_chance =
        shares_host(raft_, member.id) || (agents == 1 && verdict && !verdict->is_for_disk);
    int& doubt = doubts_[member.id];
    doubt = std::clamp(doubt + (verdict ? kDoubtOfRound : -1), 0, kDoubtOfRound * kRoundsToRuleOutChance);
    if (!verdict || doubt < kDoubtOfRound * (may_be_chance ? kRoundsToRuleOutChance : kRoundsToJudge))
      continue;
    outdone_ = verdict;
    verdict =
        compare(self, {member.id, *echo}, planted(Bug::forget_slow_leaders) ? Duration{} : echo->as_leader);
    if (verdict && raft_.is_fit_to_lead(member.id) && (!best || verdict->heirs_cost < best->heirs_cost))
      best = verdict;
  }
  if (!best || now < next_try_) return std::nullopt;
  LARCH_CHECK(best->heir != raft_.self() && best->heirs_cost < best->own_cost);
  next_try_ = now + kBetweenTries;
  begin_rest(now, best->own_cost);
  return best;
}

void LeadWatch::begin_rest(Instant now, Duration cost) {
  if (now >= rests_until_)
    rest_ = rests_until_ > now - kLongestRest ? std::min(2 * rest_, kLongestRest) : kFirstRest;
  rests_until_ = now + rest_;
  cost_as_leader_ = cost;
}

}  // namespace larch::server
