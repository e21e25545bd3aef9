#pragma once

#include "gtm/library/engine/reference.h"
#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

struct Reference {
  Access access;
  // A key. For $ORDER and $QUERY it is a place among keys, just beyond where they start.
  std::string_view position;
  size_t last_subscript;  // Its offset, or 0.
};

using Answer = client::Memo::Answer;  // Its text lasts until the next reference.

// The tree as this process sees it: Larch's nodes, and what its run or transaction has written.
class Globals {
 public:
  explicit Globals(Transactions& transactions) : transactions_(transactions) {}

  // `argument` is a set's value, or an increment's amount. Call it with signals postponed. Throws Error.
  Answer serve(const Reference& reference, std::string_view argument);
  // For the set of a splice, with the same needs. Gives the node's value, and sets nothing, if that is no
  // longer the old one.
  std::optional<std::string_view> replace(std::string_view node, std::string_view old,
                                          std::string_view value);
  bool has_just_got(std::string_view node) const {
    return last_access_ == Access::get && std::get<Get>(reads_[0]).key.bytes == node;
  }

 private:
  Answer read(const Reference& reference);
  const Read* read_for(const Reference& reference);  // Null if it can find nothing.
  Answer update(const Reference& reference, std::string_view argument);

  Transactions& transactions_;
  std::array<Read, 4> reads_{Get{}, Data{}, Order{}, Query{}};  // Kept for their buffers.
  Read rare_read_;
  Access last_access_ = Access::set;
  Result last_;
};

}  // namespace larch::gtm
