#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/transaction/transaction.h"

namespace larch::client {

// A set piece or set extract on a node that the transaction hasn't read goes to the cluster as it is, and so
// meets no conflict. But whoever works it out, the cluster or a later read, writes the whole value once for
// each. This keeps that work within what the cluster allows: beyond it, the node is read and set.
class BlindSplices {
 public:
  static bool is_splice(const Update& update) {
    return std::holds_alternative<SetPiece>(update) || std::holds_alternative<SetExtract>(update);
  }
  // As Transaction::write.
  Result write(const Update& splice, Transaction& transaction, Transaction::Database database);

 private:
  struct Node {
    size_t cost() const;

    std::optional<size_t> stored;  // Its value's size, from a look that is no read of the transaction.
    size_t splices = 0;
    size_t added = 0;
    size_t padding = 0;
  };

  std::map<std::string, Node> nodes_;
  size_t cost_ = 0;
};

}  // namespace larch::client
