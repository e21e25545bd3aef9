// The reads that a session answers ahead of its deferred writes. docs/deferred-writes.md has the rules.
#include <algorithm>
#include <utility>

#include "client/core.h"
#include "client/session.h"

namespace larch::client {

std::optional<Result> Session::try_pass(const Read& read) {
  return has_only_batches() && !is_behind_failed_lock() ? read_loans(read) : std::nullopt;
}

void Session::add_passing(Read read, Callback done) {
  const bool may_pass = has_only_batches();
  add(std::move(read), std::move(done));
  if (!may_pass || calls_.back().result) return;
  calls_.back().may_pass = true;
  borrowed_at_.reset();
}

// Every call ahead of the read is a batch, and none behind it has been accepted.
std::optional<Result> Session::read_loans(const Read& read, std::optional<cache::Miss>* miss) {
  if (batches_ == 0) {
    if (std::optional<Result> shared = read_copy(read); shared || loans_.empty()) return shared;
  }
  const Instant now = core_.now();
  const cache::LeaseTable* table = core_.copies_.leased_table(now);
  if (table == nullptr || state_at(now) != SessionState::live || !cache::is_cacheable(read))
    return std::nullopt;
  std::vector<Loans::Stamp> unwatched;
  auto outcome = loans_.answer(*table, read, batches_ > 0 ? calls_[batches_ - 1].passed_on : unwatched);
  if (auto* result = std::get_if<Result>(&outcome)) {
    if (batches_ > 0) ++core_.passes_.reads;
    return std::move(*result);
  }
  if (miss != nullptr) *miss = std::get<cache::Miss>(std::move(outcome));
  return std::nullopt;
}

void Session::pass_waiting_read() {
  if (orphans_ > 0 || batches_ == 0 || calls_.size() == batches_ || abandoning_) return;
  const auto waiting = calls_.begin() + static_cast<ptrdiff_t>(batches_);
  if (!waiting->may_pass) return;
  const Read& read = std::get<Read>(waiting->work);
  std::optional<cache::Miss> miss;
  if (std::optional<Result> result = read_loans(read, &miss)) {
    const Callback done = std::move(waiting->done);
    calls_.erase(waiting);
    if (done && !silent_) done(std::move(*result));
  } else if (miss && borrowed_at_ != miss->key && core_.can_send(*this)) {
    borrowed_at_ = miss->key;
    core_.send(wire::Borrow{credentials_.id, read, miss->key, miss->reverse});
  }
}

void Session::on_lent(Instant now, wire::Lent&& lent) {
  if (lent.loan.slot >= cache::LeaseTable::kSlots + cache::LeaseTable::kLoanSlots) return;
  const auto is_replaced = [&](const Loans::Stamp& stamp) {
    return std::ranges::count(lent.replaced, stamp.generation) > 0;
  };
  for (size_t i = 0; i < batches_; ++i)
    std::ranges::replace_if(calls_[i].passed_on, is_replaced,
                            Loans::Stamp{lent.loan.slot, lent.loan.generation});

  std::vector<std::span<const Update>> unanswered;
  for (size_t i = 0; i < batches_; ++i) {
    const Call& call = calls_[i];
    if (call.result && !unanswered.empty()) return;  // An earlier one must not be laid over it.
    if (call.result) continue;
    // It may have applied long ago, and been overwritten since.
    if (call.resent || (call.number && !call.in_flight)) return;
    unanswered.push_back(updates_of(std::get<Command>(call.work)));
  }
  if (now.time_since_epoch() >= lent.loan.clock) loans_.add(std::move(lent.loan), unanswered);
  core_.schedule(*this);
}

// If the loans still hold now that the batch has applied, the reads that passed it would get the same
// answers.
void Session::count_passes(const Call& batch) {
  if (batch.passed_on.empty()) return;
  ++core_.passes_.batches;
  const cache::LeaseTable* table = core_.copies_.leased_table(core_.now());
  if (table == nullptr || batch.outlived_attachment) {
    ++core_.passes_.lapsed;
  } else if (!std::ranges::all_of(batch.passed_on,
                                  [&](const Loans::Stamp& stamp) { return stamp.holds(*table); })) {
    ++core_.passes_.overtaken;
  }
}

}  // namespace larch::client
