#pragma once

#include <optional>

#include "gtm/library/globals/groups.h"
#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

// GT.M's MERGE asks for $DATA of its source, and then reads and sets each node. This takes those that are in
// Larch. A copy within Larch becomes one merge, and the sets of any other become as few atomic groups as they
// fit in. In a transaction, each is just one of its own. A call that fails throws Error.
class Merging {
 public:
  Merging(Process& process, Transactions& transactions);

  bool is_in_trigger() const;  // Of a local destination. Its references are no part of the copy.
  Result read(const Read& read);
  Result set(Set set);
  void end();

 private:
  Result page_after(const Key& node, uint32_t limit);
  Result read_on(const Read& read);
  Result read_start();

  Process& process_;
  Transactions& transactions_;
  const uintptr_t frame_;
  std::optional<Key> source_;  // If all of that is in Larch.
  Key last_read_;
  std::vector<Result> ahead_;    // The answers to a transaction's next queries, the last first.
  std::optional<Result> first_;  // The source's first node as $DATA found it, until the engine has read it.
  bool is_read_ = false;
  bool is_scratch_ = true;  // All that it has put in groups.
  Groups groups_;
};

void intercept_merges(Process& process, Transactions& transactions);
// The MERGE that the engine is in the middle of, or null.
Merging* running_merge();

}  // namespace larch::gtm
