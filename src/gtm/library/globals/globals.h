#pragma once

#include "gtm/library/engine/reference.h"
#include "gtm/library/scratch/looks.h"
#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

struct Reference {
  Access access;
  // A key. For $ORDER and $QUERY it is a place among keys, just beyond where they start.
  std::string_view position;
  size_t last_subscript;  // Its offset, or 0.
};

// Its text lasts until the next reference.
struct Answer {
  std::string_view key;  // That $ORDER or $QUERY found.
  std::optional<std::string_view> value;
  int number = 0;  // $DATA
};

// The tree as this process sees it: Larch's nodes, its own scratch nodes, and what its transaction has
// written.
class Globals {
 public:
  Globals(Process& process, Scratch& scratch, Transactions& transactions)
      : process_(process), scratch_(scratch), transactions_(transactions) {}

  // `argument` is a set's value, or an increment's amount. Call it with signals postponed. Throws Error.
  Answer serve(const Reference& reference, std::string_view argument);

 private:
  Answer read(const Reference& reference, std::string_view node, Scratch::Place place);
  std::optional<Answer> read_both(const Reference& reference, std::string_view node, Scratch::Place place);
  Answer read_foreign(const Reference& reference, std::string_view node, Scratch::Place place);
  Answer read_own(const Reference& reference);
  const Read* read_for(const Reference& reference, std::string_view node);  // Null if it can find nothing.
  Answer read_shared(const Reference& reference, std::string_view node, Scratch::Side side);
  Answer update(const Reference& reference, std::string_view argument, Scratch::Place place);
  bool update_own(const Reference& reference, std::string_view argument, std::string_view root);
  void change_own(const Reference& reference, std::string_view argument);

  auto reader() {
    return [this](const Read& read) { return transactions_.read(read); };
  }
  // Takes in what other clients have done at one of this process's roots. False if all its nodes are now in
  // Larch, or if it is being killed, and that must be done there.
  bool is_private(std::string_view root, bool is_being_killed = false);
  bool is_taken_for_empty(std::string_view root, Looks::Look& last);
  bool is_in_private_root(std::string_view key);
  void move_out(std::string_view root);
  // $QUERY has found `last_` below another job's root. This puts it right, or says to ask again.
  bool enter_foreign(const std::string& root, bool is_reverse);
  // This and update_own() are false if another client has just changed the root, and nothing was done.
  bool move_signpost(std::string_view root, absl::FunctionRef<void()> change);

  Process& process_;
  Scratch& scratch_;
  Transactions& transactions_;
  std::array<Read, 4> reads_{Get{}, Data{}, Order{}, Query{}};  // Kept for their buffers.
  Read rare_read_;
  Result last_;
  Looks looks_;
  uint64_t surprises_ = 0;  // How often a look has changed the private nodes.
};

}  // namespace larch::gtm
