#include "server/admin/site_watch.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr Duration kProbation = 3s;
constexpr unsigned kMostDoublings = 8;
constexpr Duration kStayed = 2min;
constexpr uint64_t kMostLag = 3000;  // Entries that the heir would have to apply before it could answer.

}  // namespace

std::optional<ServerId> SiteWatch::poll(Instant now, const consensus::Raft& raft, Index applied) {
  const bool hurries = std::exchange(is_hurried_, false) && now >= may_hurry_from_;
  const bool is_led_there = raft.membership().is_preferred(raft.leader());
  led_there_since_ = is_led_there ? std::min(led_there_since_, now) : kNever;
  if (led_there_since_ <= now - kStayed) tries_ = 0;

  const auto heir = raft.is_leader() && !is_led_there ? raft.preferred_successor() : std::nullopt;
  ready_since_ = heir && heir->applied + kMostLag >= applied ? std::min(ready_since_, now) : kNever;
  const Duration probation = hurries ? 0s : kProbation * (1U << std::min(tries_, kMostDoublings));
  if (!heir || ready_since_ > now - probation) return std::nullopt;
  tries_ = hurries ? 0 : tries_ + 1;
  may_hurry_from_ = now + kProbation;
  ready_since_ = kNever;
  return heir->id;
}

}  // namespace larch::server
