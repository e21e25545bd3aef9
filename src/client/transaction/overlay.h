#pragma once

#include "client/transaction/writes.h"

namespace larch::client {

// Answers reads as the database would after a transaction's writes, and asks it no more than it must.
// It hides what it finds empty on its way, so a read that is given up and made again doesn't start over.
class Overlay {
 public:
  // The database's answer, which is ok. It may throw, to give up.
  using Stored = absl::FunctionRef<Result(const Read&)>;
  // The subtree at whose edge the agent's rights end that Query. Empty if it may go on through its global.
  using Edge = absl::FunctionRef<Key(const Query&)>;

  // `latest` has all of `writes`, and perhaps more. It learns what they do, for the next walk.
  Overlay(Writes& writes, Writes& latest, Stored stored)
      : writes_(writes), latest_(latest), stored_(stored) {}

  // Throws Error as check() does, or if a blind update can't be applied. A page may be short though more
  // follows, but is then not empty.
  Result answer(const Read& read);
  Result answer(const Query& query, Edge edge);
  Writes::Value value(const Key& key);

 private:
  bool differs_from_stored(const Read& read) const;
  Result answer(const Claim& claim) { return stored_(claim); }
  Result answer(const Guess& guess) { return stored_(guess); }
  Result answer(const Get& get);
  Result answer(const Data& data);
  Result answer(const Order& order);
  Result answer(const Query& query) {
    return answer(query, [](const Query& /*any*/) { return Key(); });
  }
  Result answer(const Page& page);

  // These are about the stored nodes that are *shown*, which are those that are not hidden.
  Writes::Value shown_value(const Key& key);
  bool shows_any(const Key& root, bool is_stored);
  Key shown_child(const Key& parent, Key after, bool reverse);
  Key shown_node(const Key& root, Key after, bool reverse);
  Key next_in_tree(const Key& root, Key after, bool reverse);
  Result shown_page(const Page& page, const Span& span);

  Writes& writes_;
  Writes& latest_;
  const Stored stored_;
};

}  // namespace larch::client
