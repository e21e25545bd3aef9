#include "usage/meter.h"

#include <cmath>
#include <utility>

#include "base/parts.h"

namespace larch::usage {
namespace {

constexpr uint64_t kReadsPerSample = 64;
constexpr size_t kMostMeteredGlobals = 64;

// As if each read were drawn by lot, so that neither a loop nor a short session skews the estimate.
uint64_t gap_for(uint64_t seed) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t mixed = seed * kGoldenRatio;
  const double chance =
      std::ldexp(static_cast<double>((((mixed ^ (mixed >> 32)) * kGoldenRatio) >> 32) + 1), -32);
  return 1 + static_cast<uint64_t>(std::log(chance) / std::log(1 - 1.0 / kReadsPerSample));
}

std::string_view global_of(std::string_view key) {
  return key.substr(0, std::min(key.find('\0'), kMaxNameLength + 1));
}

std::string_view subject_of(const Claim& claim) {
  if (!claim.forecasts.empty()) return claim.forecasts.front().key.bytes;
  if (!claim.locks.empty()) return claim.locks.front().name.bytes;
  return claim.reads.empty() ? std::string_view() : claim.reads.front().begin;
}

}  // namespace

Meter::Meter(uint64_t seed) : seed_(seed), next_sample_(gap_for(seed)) {}

void Meter::sample(const Read& read, uint64_t reads) {
  next_sample_.store(reads + gap_for(seed_ + reads), std::memory_order_relaxed);
  std::string_view subject;
  for_each_part<Key>(read, [&](const Key& key) { subject = std::max<std::string_view>(subject, key.bytes); });
  charge(subject, &wire::Effort::reads, kReadsPerSample);
}

void Meter::on_sent(Instant now, const Command& command) {
  const auto* part = std::get_if<CommitPart>(&command);
  for (const Update& update : part != nullptr ? part->updates : updates_of(command))
    count(key_of(update).bytes, &wire::Effort::writes, 1);
  if (const auto* merge = std::get_if<Merge>(&command))
    count(merge->destination.bytes, &wire::Effort::writes, 1);
  if (const auto* lock = std::get_if<Lock>(&command); lock != nullptr && !lock->names.empty())
    begin_wait(now, lock->names.front().bytes);
}

// A run that expects to lose is rewound without a commit, so its claim is the only sign.
void Meter::on_sent(Instant now, const Claim& claim) {
  const std::string_view subject = subject_of(claim);
  if (subject.empty() || waits_since_ != kNever) return;
  if (!std::exchange(has_counted_loss_, false)) count(subject, &wire::Effort::rewinds, 1);
  begin_wait(now, subject);
}

void Meter::on_answer(Instant now, const Read& read) {
  std::holds_alternative<Claim>(read) ? count_wait(now, /*is_over=*/true) : on_read(read);
}

void Meter::on_reply(Instant now, const Command& command, const Result& result) {
  if (std::holds_alternative<Lock>(command)) count_wait(now, /*is_over=*/true);
  has_counted_loss_ = result.status == Status::conflict;
  if (has_counted_loss_) count(result.key.bytes, &wire::Effort::rewinds, 1);
}

void Meter::begin_wait(Instant now, std::string_view key) {
  waits_since_ = now;
  awaited_ = global_of(key);
}

void Meter::count_wait(Instant now, bool is_over) {
  if (waits_since_ > now) return;
  count(awaited_, &wire::Effort::lock_wait_us, (now - waits_since_) / 1us);
  waits_since_ = is_over ? kNever : now;
}

void Meter::count(std::string_view key, Measure measure, uint64_t amount) {
  effort_.*measure += amount;
  charge(key, measure, amount);
}

void Meter::charge(std::string_view key, Measure measure, uint64_t amount) {
  const std::string_view name = global_of(key);
  if (name.empty() || is_charging_.test_and_set(std::memory_order_acquire)) return;
  auto global = globals_.find(name);
  if (global == globals_.end() && globals_.size() < kMostMeteredGlobals)
    global = globals_.emplace(name, wire::Effort{}).first;
  if (global != globals_.end()) global->second.*measure += amount;
  is_charging_.clear(std::memory_order_release);
}

void Meter::set_routine(std::string_view name) {
  routine_ = name.substr(0, kMaxNameLength);
  wants_routine_ = false;
}

void Meter::report(Instant now, SessionId session, bool is_waiting, wire::Usage& usage) {
  count_wait(now, /*is_over=*/!is_waiting);
  const uint64_t reads = std::max(reads_.load(std::memory_order_relaxed), reads_reported_);
  effort_.reads = reads - std::exchange(reads_reported_, reads);
  if (effort_ == wire::Effort{}) return;
  usage.sessions.push_back({session, std::exchange(effort_, {}), routine_});
  wants_routine_ = true;
  if (is_charging_.test_and_set(std::memory_order_acquire)) return;
  for (const auto& [name, effort] : std::exchange(globals_, {})) usage.globals.push_back({name, effort});
  is_charging_.clear(std::memory_order_release);
}

}  // namespace larch::usage
