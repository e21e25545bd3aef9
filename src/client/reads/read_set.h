#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/reads/dated_reads.h"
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
  // The answer that came with this try's claim, if any. Ask here before the session.
  const Result* brought(const Read& read) const;
  // Then the reads must be checked before the program is shown any outcome, even a rollback.
  bool saw_uncommitted() const { return !try_.guesses.empty(); }

  // Whether all the answers are known to have been true at one instant, without asking the cluster.
  bool holds_here(Restamp restamp) const;
  // Sets the commit's reads, proof and guesses. More reads may follow.
  void describe(Commit& commit, Restamp restamp);

  // Ends a try that made those updates, if they are known, in that time. The next should begin by reading the
  // result, which covers all the tries so far, and pass the answer to on_claimed().
  Claim next_try(std::span<const Update> updates, Duration took);
  void on_claimed(const Result& answer);
  // The same claim, to be read in the same way, unless this try has read anything.
  std::optional<Claim> claim_again();

 private:
  struct Try {
    size_t count = 0;
    size_t from_copies = 0;
    LogPoint claimed;  // It had applied before any read of this try was made.
    Term term;
    bool spans_terms = false;
    DatedReads keys;
    DatedReads occupied;
    std::vector<CopyId> copies;  // Each is numbered by its position, from 1.
    std::array<uint16_t, 256> number_by_slot{};
    std::vector<Condition> guesses;
    ReadList first_reads;
    uint64_t hash = 0;  // Of their answers.
    size_t answer_bytes = 0;
    std::unordered_map<std::string, Result> brought;  // By the encoded read.
  };

  uint32_t number_of(const CopyId& copy);
  std::string questions_for(const std::vector<Span>& writes) const;

  Try try_;
  size_t lost_tries_ = 0;
  Claim claim_;
};

}  // namespace larch::client
