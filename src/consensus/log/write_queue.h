#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/time.h"
#include "consensus/log/disk.h"

namespace larch::consensus {

// Gathers changes into write batches, and knows how much of the log has reached the disk.
class WriteQueue {
 public:
  WriteQueue(const HardState& state, Deposits deposits);

  const HardState& state() const { return state_; }
  void set_state(const HardState& state);
  // The parts of the state that set_state() leaves alone.
  void keep_removal(bool is_removed);
  void keep_commit(EntryId committed);
  void set_promotion(Term promotion);
  bool state_synced() const { return state_sequence_ <= written_; }

  const Deposits& deposits() const { return deposits_; }
  size_t deposited_bytes() const { return deposited_bytes_; }  // Of the inputs kept.
  // Returns the sequence of the batch that holds it. A newer escrow replaces all earlier deposits.
  uint64_t deposit(EscrowId escrow, Deposit deposit);
  // The disk learns of it with the next batch.
  void drop_deposits(const std::function<bool(const Deposit&)>& is_settled);
  uint64_t written() const { return written_; }

  void set_roster(const SnapshotPosition& position) { open().roster = Roster{position}; }
  // Has the tail listed, with those deposits, and then drops this server's own.
  void list_tail(const Parting& parting, Index last, std::vector<Deposit> deposits);
  bool is_listing() const { return written_ < tail_sequence_; }
  bool has_new_entries() const { return open_ && !open_->entries.empty(); }
  void append(const Entry& entry);
  void discard_through(EntryId id);
  // The log now ends with `kept`, and the next entry appended replaces what followed it.
  void cut_after(EntryId kept);
  void restart_after(EntryId start);
  // Every batch from now on carries a witness, and nothing counts as synced until the first has been written.
  void start_witnessing(Admission admission);
  Admission admission() const { return admission_; }
  // Only the witness holds it, since it is needed only while this server is verified.
  const Roll& roll() const { return roll_; }
  void set_roll(Roll roll);
  bool roll_witnessed() const { return roll_sequence_ <= written_; }
  // Every batch records it, or that there is none.
  const Forcing& forcing() const { return forcing_; }
  void set_forcing(Forcing forcing);
  // Known to be committed in this term or before, unlike what a store holds. It goes into the witness.
  Index committed() const { return committed_; }
  void note_committed(Index index) { committed_ = std::max(committed_, index); }

  // `last` is the end of the log.
  std::optional<WriteBatch> take(Instant now, EntryId last);
  void on_written(Instant now, uint64_t sequence);

  // The log is on disk up to here, and may be promised.
  Index synced() const { return synced_; }
  // When the oldest unfinished write began, or kNever.
  Instant busy_since() const { return issued_.empty() ? kNever : issued_.front().began; }

 private:
  struct Sealed {
    WriteBatch batch;
    Index last;
  };
  struct Issued {
    uint64_t sequence = 0;
    Index last;
    Instant began;
  };

  WriteBatch& open();
  Sealed seal(EntryId last);
  void lower_witness(EntryId last);
  void unsync_after(Index index);

  HardState state_;
  uint64_t state_sequence_ = 0;  // The batch that holds `state_`.
  Deposits deposits_;
  size_t deposited_bytes_ = 0;
  bool deposits_changed_ = false;  // Since the last batch was sealed.
  bool witnessing_ = false;
  Admission admission_;
  Roll roll_;
  uint64_t roll_sequence_ = 0;
  uint64_t tail_sequence_ = 0;
  Forcing forcing_;
  std::optional<WriteBatch> open_;
  // Each of these lowers the witness, and must be written before any later batch begins.
  std::deque<Sealed> barriers_;
  uint64_t awaited_barrier_ = 0;
  std::deque<Issued> issued_;
  uint64_t last_sequence_ = 0;
  uint64_t written_ = 0;
  Index synced_;
  Index committed_;
};

}  // namespace larch::consensus
