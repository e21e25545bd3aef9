#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/reads/dated_reads.h"
#include "tree/transaction/reach.h"
#include "wire/session_messages.h"

namespace larch::client {

// What one transaction has learnt from the database in its present try, and what its next try should claim.
// It does no I/O, and takes any number of reads.
class ReadSet {
 public:
  using Restamp = absl::FunctionRef<LogPoint(const Provenance&)>;  // AsyncSession::restamp.

  // A checked read of live data, and the ok answer that the session or brought() gave, unchanged.
  void add(const Read& read, const Result& answer);
  bool empty() const { return try_.count == 0; }
  size_t count() const { return try_.count; }
  // The answer that came with this try's claim, or that it has guessed. Ask here before the session.
  const Result* brought(const Read& read) const;
  bool has_brought() const { return !try_.brought.empty(); }
  void forget_brought() { try_.brought.clear(); }
  // Then the reads must be checked before the program is shown any outcome, even a rollback.
  bool saw_uncommitted() const { return !try_.guesses.empty(); }
  const std::vector<Condition>& guesses() const { return try_.guesses; }
  bool can_be_checked() const { return !try_.has_guessed_page; }
  // Whether each answer was true when it was given.
  bool are_plain() const {
    return empty() || (try_.guesses.empty() && try_.brought.empty() && can_be_checked());
  }

  // A page that `read` adds counts only as far as the program gets in it. That is all of it, until it is cut.
  Result for_walk(uint64_t walk, absl::FunctionRef<Result()> read);
  void cut_page(uint64_t walk, std::optional<Span> seen);  // In place of any earlier cut.
  void end_page(uint64_t walk);
  // What lies beyond the cuts. Once it is outdated, the program must not see it.
  bool has_unseen_rest() const;
  void outdate_unseen_rests();
  bool is_rest_outdated(uint64_t walk) const;

  // A lock call of this try. The next claim keeps its names free.
  void on_lock(const Lock& lock);
  const std::vector<ClaimedLock>& locks() const { return try_.locks; }  // The first kMaxLockNames, each once.
  bool has_claimed(const Lock& lock) const;  // Whether this try's turn began with those names free.
  bool found_taken(const Lock& lock) const;  // Whether it began though one of them wasn't.

  bool copies_hold(Restamp restamp) const;  // Whether each came from a copy that is still in force.
  bool copies_hold_before_last(Restamp restamp) const;  // The same, whatever gave the last answer.
  // Sets the commit's reads, proof and guesses. More reads may follow.
  void describe(Commit& commit, Restamp restamp);
  void describe_whole_pages(Commit& commit, Restamp restamp);  // For walks that may yet go on.

  // Ends a try that made those updates, if they are known, in that time. The next should begin by reading the
  // result, which covers all the tries so far, and pass the answer to on_claimed().
  // With `restamp`, it leaves out reads of copies that still hold, until the fourth try.
  Claim next_try(std::span<const Update> updates, Duration took, std::optional<Restamp> restamp = {});
  void forgive_try() { lost_tries_ -= lost_tries_ > 0 ? 1 : 0; }  // The next claim is like the last.
  void also_ask(Read read) { try_.more_questions.push_back(std::move(read)); }  // In that claim.
  wire::Claimed on_claimed(const Result& answer);  // Returns all but the answers.
  // The same claim, to be read in the same way, unless this try has read anything.
  std::optional<Claim> claim_again();
  void start_over();  // Forgets this try's reads, and keeps its claim's answers.

 private:
  struct Dated {
    Seen seen;
    InputNumber as_of;
    uint32_t copy = 0;
  };
  struct WalkedPage {
    std::vector<Dated> whole;
    std::vector<Dated> pieces;  // The same, less what lies below each child.
    std::optional<Span> seen;
    bool is_rest_outdated = false;
  };
  struct Try {
    size_t count = 0;
    size_t from_copies = 0;
    LogPoint claimed;         // It had applied before any read of this try was made.
    std::vector<Term> terms;  // Of the answers, in order.
    RightsMark rights = 0;
    bool lacks_term = false;
    bool is_last_from_copy = false;
    DatedReads keys;
    DatedReads occupied;
    // Not in those two.
    std::map<uint64_t, WalkedPage> pages;
    std::vector<WalkedPage> ended_pages;
    size_t ended_pieces = 0;
    std::vector<CopyId> copies;  // Each is numbered by its position, from 1.
    std::array<uint16_t, 256> number_by_slot{};
    std::vector<Condition> guesses;
    std::vector<Seen> seen_by_guesses;
    std::vector<ClaimedLock> locks;
    std::vector<Key> taken;
    std::vector<Read> more_questions;
    bool has_guessed_page = false;
    ReadList first_reads;
    std::vector<uint16_t> their_copies;
    uint64_t hash = 0;  // Of their answers.
    size_t answer_bytes = 0;
    std::unordered_map<std::string, Result> brought;  // By the encoded read.
    std::unordered_map<std::string, Result> guessed;
  };

  bool are_in_force(Restamp restamp) const;   // Its copies.
  InputNumber date_of(LogPoint place) const;  // Zero, in a term that gave no answer.
  uint32_t number_of(const CopyId& copy);
  static void add(const WalkedPage& page, bool in_pieces, DatedReads& keys, DatedReads& occupied);
  void add_pages(bool in_pieces, DatedReads& keys, DatedReads& occupied) const;
  ReadSpans::Unpacked spans(const std::vector<InputNumber>& now_as_of) const;
  void add_guess(const Read& read, const Result& answer);
  std::string questions_for(const std::vector<Span>& writes, const std::vector<bool>& is_cached) const;

  Try try_;
  std::optional<uint64_t> walk_;
  size_t lost_tries_ = 0;
  Claim claim_;
  mutable std::string question_;  // Spares brought() an allocation.
};

}  // namespace larch::client
