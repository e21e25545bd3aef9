// The reads that a session answers ahead of its deferred writes. docs/deferred-writes.md has the rules.
#include <algorithm>
#include <utility>

#include "client/core.h"
#include "client/session.h"

namespace larch::client {

std::optional<Result> Session::try_pass(const Read& read) {
  return has_only_batches() ? read_loans(read) : std::nullopt;
}

void Session::add_passing(Read read, Callback done) {
  const bool may_pass = has_only_batches();
  add(std::move(read), std::move(done));
  if (may_pass && !calls_.back().result) calls_.back().passing = Passing::wanted;
}

// Every call ahead of the read is a batch, and none behind it has been accepted.
std::optional<Result> Session::read_loans(const Read& read) {
  if (batches_ == 0) {
    if (std::optional<Result> shared = read_copy(read)) return shared;
  }
  if (loans_.empty()) return std::nullopt;
  const Instant now = core_.now();
  const cache::LeaseTable* table = core_.copies_.leased_table(now);
  if (table == nullptr || state_at(now) != SessionState::live) return std::nullopt;
  std::vector<Loans::Stamp> unwatched;
  std::optional<Result> result =
      loans_.answer(*table, read, batches_ > 0 ? calls_[batches_ - 1].passed_on : unwatched);
  if (result && batches_ > 0) ++core_.passes_.reads;
  return result;
}

void Session::pass_waiting_read() {
  if (orphans_ > 0 || batches_ == 0 || calls_.size() == batches_ || abandoning_) return;
  const auto waiting = calls_.begin() + static_cast<ptrdiff_t>(batches_);
  if (waiting->passing == Passing::no) return;
  const Read& read = std::get<Read>(waiting->work);
  if (std::optional<Result> result = read_loans(read)) {
    const Callback done = std::move(waiting->done);
    calls_.erase(waiting);
    if (done && !silent_) done(std::move(*result));
  } else if (waiting->passing == Passing::wanted && core_.copies_.largest_wanted() > 0 &&
             core_.can_send(*this)) {
    waiting->passing = Passing::asked;
    core_.send(wire::Borrow{credentials_.id, read});
  }
}

void Session::on_lent(Instant now, wire::Lent&& lent) {
  std::vector<std::span<const Update>> unanswered;
  for (size_t i = 0; i < batches_; ++i) {
    const Call& call = calls_[i];
    if (call.result && !unanswered.empty()) return;  // An earlier one must not be laid over it.
    if (call.result) continue;
    // It may have applied long ago, and been overwritten since.
    if (call.resent || (call.number && !call.in_flight)) return;
    unanswered.push_back(updates_of(std::get<Command>(call.work)));
  }
  for (wire::Copy& loan : lent.loans) {
    if (now.time_since_epoch() >= loan.clock) loans_.add(std::move(loan), unanswered);
  }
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
