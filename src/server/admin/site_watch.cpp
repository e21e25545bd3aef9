#include "server/admin/site_watch.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr Duration kProbation = 3s;
constexpr unsigned kMostDoublings = 8;
constexpr Duration kStayed = 2min;
constexpr uint64_t kMostLag = 3000;  // Entries that the heir would have to apply before it could answer.

}  // namespace

std::optional<ServerId> SiteWatch::poll(Instant now, const consensus::Raft& raft, Index applied) {
  const consensus::Membership& membership = raft.membership();
  if (site_ != membership.preferred_site) {
    site_ = membership.preferred_site;
    tries_ = 0;
    was_just_chosen_ = true;
  }
  const bool is_led_there = membership.is_preferred(raft.leader());
  led_there_since_ = is_led_there ? std::min(led_there_since_, now) : kNever;
  if (led_there_since_ <= now - kStayed) tries_ = 0;

  const bool should_leave = raft.is_leader() && !is_led_there;
  was_just_chosen_ = was_just_chosen_ && should_leave;
  const auto heir = should_leave ? raft.preferred_successor() : std::nullopt;
  ready_since_ = heir && heir->applied + kMostLag >= applied ? std::min(ready_since_, now) : kNever;
  const Duration probation = was_just_chosen_ ? 0s : kProbation * (1U << std::min(tries_, kMostDoublings));
  if (!heir || ready_since_ > now - probation) return std::nullopt;
  tries_ += was_just_chosen_ ? 0 : 1;
  was_just_chosen_ = false;
  ready_since_ = kNever;
  return heir->id;
}

}  // namespace larch::server
