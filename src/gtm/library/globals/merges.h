#pragma once

#include <deque>
#include <optional>

#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

// GT.M's MERGE asks for $DATA of its source, and then reads and sets each node. This takes those that are in
// Larch. A copy within Larch becomes one merge. The sets of any other, or of one in a transaction, are
// gathered, and apply together at its end. A variable gets its nodes as of one instant. A call that fails
// throws Error.
class Merging {
 public:
  Merging(Process& process, Transactions& transactions);

  bool is_in_trigger() const;  // Of a local destination. Its references are no part of the copy.
  Result read(const Read& read);
  Result set(Set set);
  void end();

 private:
  Result page_after(const Key& node, uint32_t limit);
  void read_whole_source();
  bool read_and_check_source();
  void walk_source();
  void look_ahead(const Key& node, uint32_t limit);
  Result take_next();
  Result read_on(const Read& read);
  Result read_start();
  void send();

  Process& process_;
  Transactions& transactions_;
  const uintptr_t frame_;
  const bool is_into_variable_;
  std::optional<Key> source_;  // If all of that is in Larch.
  Key last_read_;
  std::deque<Result> pages_;     // Of the source, if it has been read whole.
  std::vector<Result> ahead_;    // The answers to the next queries, the last first.
  std::optional<Result> first_;  // The source's first node as $DATA found it, until the engine has read it.
  bool is_read_ = false;
  std::vector<Update> sets_;
  size_t bytes_ = 0;  // Of those.
};

void intercept_merges(Process& process, Transactions& transactions);
// The MERGE that the engine is in the middle of, or null.
Merging* running_merge();

}  // namespace larch::gtm
