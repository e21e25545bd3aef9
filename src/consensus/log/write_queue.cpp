#include "consensus/log/write_queue.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::consensus {

WriteQueue::WriteQueue(const HardState& state, Deposits deposits)
    : state_(state), deposits_(std::move(deposits)) {
  for (const Deposit& deposit : deposits_.kept) deposited_bytes_ += deposit.input.size();
}

WriteBatch& WriteQueue::open() {
  if (!open_) open_ = WriteBatch{.sequence = ++last_sequence_};
  return *open_;
}

void WriteQueue::set_state(const HardState& state) {
  LARCH_CHECK(state.term >= state_.term);
  state_.term = state.term;
  state_.vote = state.vote;
  state_.known_bad = state.known_bad;
  state_.keeps_fence = state_.keeps_fence && state.known_bad;
  open().hard_state = state_;
  state_sequence_ = last_sequence_;
}

void WriteQueue::set_promotion(Term promotion) {
  state_.promotion = promotion;
  set_state(state_);
}

void WriteQueue::keep_removal(bool is_removed) {
  if (is_removed == state_.is_removed) return;
  state_.is_removed = is_removed;
  open().hard_state = state_;
}

void WriteQueue::keep_commit(EntryId committed) {
  state_.committed = committed;
  open().hard_state = state_;
}

uint64_t WriteQueue::deposit(EscrowId escrow, Deposit deposit) {
  LARCH_CHECK(escrow >= deposits_.last.escrow);  // Or a later escrow's would be thrown away.
  if (escrow != deposits_.last.escrow) {
    deposits_ = {{escrow}};
    deposited_bytes_ = 0;
  }
  deposited_bytes_ += deposit.input.size();
  deposit.serial = ++deposits_.last.serial;
  deposits_.kept.push_back(std::move(deposit));
  deposits_changed_ = true;
  return open().sequence;
}

void WriteQueue::drop_deposits(const std::function<bool(const Deposit&)>& is_settled) {
  std::erase_if(deposits_.kept, [&](const Deposit& deposit) {
    if (!is_settled(deposit)) return false;
    LARCH_CHECK(deposited_bytes_ >= deposit.input.size());
    deposited_bytes_ -= deposit.input.size();
    deposits_changed_ = true;
    return true;
  });
}

void WriteQueue::list_tail(const Parting& parting, Index last, std::vector<Deposit> deposits) {
  open().tail = Tail{parting, last, std::move(deposits)};
  tail_sequence_ = last_sequence_;
  drop_deposits([](const Deposit& /*any*/) { return true; });
}

void WriteQueue::append(const Entry& entry) {
  std::vector<Entry>& entries = open().entries;
  LARCH_CHECK(entries.empty() || entries.back().index + 1 == entry.index);
  entries.push_back(entry);
}

void WriteQueue::discard_through(EntryId id) { open().discard_through = id; }

void WriteQueue::cut_after(EntryId kept) {
  std::erase_if(open().entries, [&](const Entry& entry) { return entry.index > kept.index; });
  lower_witness(kept);
  unsync_after(kept.index);
}

void WriteQueue::restart_after(EntryId start) {
  lower_witness(start);
  unsync_after({});
  open().restart_after = start;
}

void WriteQueue::start_witnessing(Admission admission) {
  witnessing_ = true;
  admission_ = admission;
  unsync_after({});
  open();
}

void WriteQueue::set_roll(Roll roll) {
  if (roll == roll_) return;
  roll_ = std::move(roll);
  roll_sequence_ = open().sequence;
}

void WriteQueue::set_forcing(Forcing forcing) {
  if (forcing == forcing_) return;
  forcing_ = std::move(forcing);
  open();
}

// A crash between cutting the log and updating the witness would make a good disk look like an old one.
void WriteQueue::lower_witness(EntryId last) { barriers_.push_back(seal(last)); }

void WriteQueue::unsync_after(Index index) {
  synced_ = std::min(synced_, index);
  for (Issued& write : issued_) write.last = std::min(write.last, index);
  for (Sealed& write : barriers_) write.last = std::min(write.last, index);
}

WriteQueue::Sealed WriteQueue::seal(EntryId last) {
  Sealed sealed{std::move(open()), last.index};
  open_.reset();
  if (std::exchange(deposits_changed_, false)) sealed.batch.deposits = deposits_;
  sealed.batch.forcing = {forcing_, {state_.term, state_.vote, last, deposits_.last}};
  if (witnessing_)
    sealed.batch.witness = Witness{
        state_.term, state_.vote, last, deposits_.last, std::min(committed_, last.index), admission_, roll_};
  return sealed;
}

std::optional<WriteBatch> WriteQueue::take(Instant now, EntryId last) {
  if (written_ < awaited_barrier_ || (barriers_.empty() && !open_)) return std::nullopt;
  Sealed next;
  if (barriers_.empty()) {
    next = seal(last);
  } else {
    next = std::move(barriers_.front());
    barriers_.pop_front();
    awaited_barrier_ = next.batch.sequence;
  }
  LARCH_CHECK(next.batch.sequence > (issued_.empty() ? written_ : issued_.back().sequence));
  issued_.push_back({next.batch.sequence, next.last, now});
  return std::move(next.batch);
}

void WriteQueue::on_written(Instant now, uint64_t sequence) {
  LARCH_CHECK(sequence <= last_sequence_);
  for (; !issued_.empty() && issued_.front().sequence <= sequence; issued_.pop_front()) {
    written_ = issued_.front().sequence;
    synced_ = issued_.front().last;
  }
  // Until now it only waited its turn.
  if (!issued_.empty()) issued_.front().began = now;
}

}  // namespace larch::consensus
