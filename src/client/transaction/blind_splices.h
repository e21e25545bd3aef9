#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/transaction/transaction.h"

namespace larch::client {

// A set piece or set extract on a node that the transaction hasn't read goes to the cluster as it is, and so
// meets no conflict. But whoever works it out, the cluster or a later read, writes the whole value once for
// each. This keeps that work within what the cluster allows: beyond it, the node is read and set.
// It learns the values' sizes by *looks*, which are no reads of the transaction. Only the commit waits for
// them.
class BlindSplices {
 public:
  static bool is_splice(const Update& update) {
    return std::holds_alternative<SetPiece>(update) || std::holds_alternative<SetExtract>(update);
  }
  // As Transaction::write.
  Result write(const Update& splice, Transaction& transaction, Transaction::Database database);
  // The nodes to be looked at now, without waiting. Each answer goes to on_look().
  std::vector<Key> take_looks();
  void on_look(const Key& key, const Result& look);
  // Before the commit, unless it `is_settled`. It may be called again after a failure of `database`.
  Result settle(Transaction& transaction, Transaction::Database database);
  bool is_settled() const { return !is_looking_ || nodes_.empty(); }

 private:
  struct Node {
    size_t cost(size_t unless_known) const;

    std::optional<size_t> stored;  // Its value's size.
    size_t splices = 0;
    size_t added = 0;
    size_t padding = 0;
  };

  std::map<std::string, Node> nodes_;
  size_t least_cost_ = 0;  // If all the values of unknown size are empty.
  size_t most_cost_ = 0;   // If they are as long as can be. Only until it `is_looking_`.
  size_t settled_cost_ = 0;
  bool is_looking_ = false;
  std::vector<Key> unasked_;
  size_t unanswered_ = 0;
};

}  // namespace larch::client
