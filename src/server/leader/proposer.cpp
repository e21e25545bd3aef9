#include "server/leader/proposer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace larch::server {
namespace {

constexpr size_t kMaxInputsBesideNotes = codec::kMaxElements - 1;
// Times the usual number of uncommitted entries. Under a packet budget they travel in batches anyway.
constexpr size_t kLongPipe = 16;
// A client pings each second, and its agent may hold that for half a second.
constexpr Duration kTimeToPingAgain = 2s;
// A session can't be renewed until its Open has applied, so time must not run far ahead of that.
constexpr Duration kMostUnappliedTime = 3s;
constexpr Duration kFirstTick = 10ms;
// For a distant agent to attach to a new leader, and for its clients to ping.
constexpr Duration kTimeToFindLeader = 2s;

// This clock may be 1% fast, and cluster time must not be.
constexpr Duration cluster_time_in(Duration measured) { return measured - measured / 100; }

}  // namespace

Proposer::Proposer(consensus::Raft& raft, const Options& options, Counters& counters, WallClocks& clocks,
                   Instant now)
    : raft_(raft),
      options_(options),
      counters_(counters),
      clocks_(clocks),
      counted_until_(now),
      began_(now) {}

bool Proposer::has_room(size_t share) const {
  return added_.inputs - applied_.inputs < share * options_.max_unapplied_inputs &&
         unapplied_bytes() < share * options_.max_unapplied_bytes &&
         raft_.backlog_bytes() < share * options_.max_unapplied_bytes;
}

InputNumber Proposer::add(Instant now, const state::Input& input, Haste haste) {
  const size_t before = gathered_.encoded.size();
  codec::Encoder(gathered_.encoded).put(input);
  ++gathered_.inputs;
  added_.bytes += gathered_.encoded.size() - before;
  ++added_.inputs;
  if (state::may_end_wait(input)) last_cancel_ = added_.inputs;
  // Pings that sat in the last of the room until each tick could keep all else out for ever.
  entry_wanted_ |= haste == Haste::at_once || !has_room();
  if (haste != Haste::with_tick)
    entry_wanted_at_ = std::min(entry_wanted_at_, now + options_.longest_wait_for_company);
  if (gathered_.encoded.size() >= options_.entry_bytes || gathered_.inputs == kMaxInputsBesideNotes) {
    full_batches_.push_back(std::exchange(gathered_, {}));
    gathered_.encoded.reserve(options_.entry_bytes + options_.entry_bytes / 4);
    entry_wanted_ = false;
    entry_wanted_at_ = kNever;
    propose_full_batches(now);
  }
  return added_.inputs;
}

void Proposer::declare_caches_clear(Instant now, bool are_clear) {
  caches_clear_ = are_clear;
  propose_full_batches(now);
  if (raft_.can_propose()) propose_gathered(now);
}

void Proposer::on_renewal_dropped(Instant now) { renewals_due_ = now + kTimeToPingAgain; }

// No time may count against a lease while its renewals can't be logged.
bool Proposer::time_stands_still(Instant now) const {
  if (now < began_ + kTimeToFindLeader) {
    if (!first_entry_applied()) return true;
    // Until an upgrade is confirmed, a new term lengthens no lease.
    const bool is_any_short = next_lapse_ && *next_lapse_ - proposed_.time < kLeaseFromNewLeader;
    if (is_any_short && raft_.membership().format < state::kFormat8) return true;
  }
  return now < renewals_due_ || proposed_.time - applied_.time >= kMostUnappliedTime;
}

void Proposer::propose_full_batches(Instant now) {
  for (; raft_.can_propose() && !full_batches_.empty(); full_batches_.pop_front())
    propose(now, full_batches_.front());
}

void Proposer::propose_gathered(Instant now) {
  LARCH_CHECK(full_batches_.empty());  // Inputs are logged in the order of their numbers.
  propose(now, gathered_);
  gathered_.encoded.clear();
  gathered_.inputs = 0;
  entry_wanted_ = false;
  entry_wanted_at_ = kNever;
}

void Proposer::propose(Instant now, const Batch& batch) {
  LARCH_CHECK(batch.inputs <= kMaxInputsBesideNotes);  // Or no server could decode it.
  if (time_stands_still(now)) counted_until_ = now;
  const Duration passed = std::min(cluster_time_in(now - counted_until_), state::kMaxTick);
  const auto elapsed = std::chrono::floor<std::chrono::microseconds>(passed);
  counted_until_ = now;

  // This note is no input of anyone's, so it takes no number.
  const std::optional<state::Stamp> stamp = clocks_.stamp_as_leader(raft_.membership());
  std::string payload =
      state::Entry::encode(elapsed, caches_clear_, batch.inputs + (stamp ? 1 : 0), batch.encoded);
  if (stamp) codec::Encoder(payload).put(state::Input{{}, state::Note{*stamp}});
  proposed_.index = raft_.propose(consensus::Payload(std::move(payload)));
  proposed_.inputs = proposed_.inputs + batch.inputs;
  proposed_.bytes += batch.encoded.size();
  proposed_.time += elapsed;
  proposed_.proposed_at = now;
  LARCH_CHECK(proposed_.inputs <= added_.inputs && proposed_.bytes <= added_.bytes);
  unapplied_.push_back(proposed_);
  ++counters_.entries;
}

Instant Proposer::poll(Instant now) {
  if (!raft_.can_propose()) return kNever;
  propose_full_batches(now);
  const auto next_tick = [&] {
    // A term's time since its last entry is lost, so terms under a tick long would end no wait or session.
    const Duration age = counted_until_ - began_;
    Duration wait = std::min(options_.tick, std::max(kFirstTick, age / 2));
    if (next_timeout_ && *next_timeout_ > proposed_.time && !time_stands_still(now)) {
      wait = std::min(wait, lengthened_for_drift(*next_timeout_ - proposed_.time) + 1ms);
    }
    return counted_until_ + wait;
  };
  entry_wanted_ |= now >= entry_wanted_at_;
  if (!proposed_.index || now >= next_tick() || (entry_wanted_ && pipe_has_room())) propose_gathered(now);
  return std::min(next_tick(), entry_wanted_ ? kNever : entry_wanted_at_);
}

bool Proposer::pipe_has_room() const {
  // A receipt waits for this server's sync, so it need not also wait for the commit of other entries.
  const bool disk_is_wanted = raft_.escrow().id && raft_.synced_index() == raft_.last_index();
  const size_t stretch = options_.packet_budget != 0 || disk_is_wanted ? kLongPipe : 1;
  return raft_.last_index() - raft_.commit_index() < options_.max_uncommitted_entries * stretch;
}

void Proposer::on_applied(Instant now, Index index, std::optional<Duration> next_timeout,
                          std::optional<Duration> next_lapse) {
  for (; !unapplied_.empty() && unapplied_.front().index <= index; unapplied_.pop_front()) {
    LARCH_CHECK(applied_.index < unapplied_.front().index && applied_.time <= unapplied_.front().time);
    applied_ = unapplied_.front();
    ++counters_.entries_applied;
    counters_.entry_wait_us += (now - applied_.proposed_at) / 1us;
  }
  LARCH_CHECK(!unapplied_.empty() || applied_.inputs == proposed_.inputs);
  next_timeout_ = after_applied(next_timeout);
  next_lapse_ = after_applied(next_lapse);
}

std::optional<Duration> Proposer::after_applied(std::optional<Duration> span) const {
  return span ? std::optional(applied_.time + *span) : std::nullopt;
}

InputNumber Proposer::last_through(Index index) const {
  const auto later = std::ranges::upper_bound(unapplied_, index, {}, &Totals::index);
  return later == unapplied_.begin() ? applied_.inputs : std::prev(later)->inputs;
}

Index Proposer::unapplied_expiry() const {
  const bool may_lapse = (next_lapse_ && *next_lapse_ <= proposed_.time) || !has_applied(last_shortening_);
  return !unapplied_.empty() && may_lapse ? proposed_.index : Index{};
}

}  // namespace larch::server
