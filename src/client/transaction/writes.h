#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "client/transaction/shared_map.h"
#include "tree/operations.h"

namespace larch::client {

// The net effect of a transaction's updates, which have passed check(). A copy takes constant time, and is
// how a level or a walk remembers them.
class Writes {
 public:
  using Value = std::optional<std::string>;

  // A SetPiece, SetExtract or Increment is *blind*: it must leave a value, and need the stored one.
  void add(const Update& update);

  // Its *own* nodes are those to which it gives a value.
  bool owns(std::string_view key) const;
  Key first_own(const Span& span, bool reverse) const;  // Empty if there is none.
  bool is_blind(std::string_view key) const { return owns(key) && needs_stored_value(key); }
  bool needs_stored_value(std::string_view key) const;
  // Calls `stored` only if it needs to. Throws Error if a blind update can't be applied to that.
  Value value(std::string_view key, absl::FunctionRef<Value()> stored) const;

  // A *hidden* span shows no stored node: it was removed, or has been read as empty. Such spans grow
  // together, so that a step passes any number of removed nodes at once.
  void on_seen_empty(Span span);
  const Span& around_seen_empty() const { return around_seen_empty_; }
  bool hides(std::string_view key) const;
  bool hides_all(const Span& span) const;
  bool hides_any(const Span& span) const;
  // What is left of the span, without the hidden run with which it starts, or in reverse ends.
  Span past_hidden(Span span, bool reverse) const;

  bool touches(
      std::string_view root) const;  // Whether reads of that subtree may differ from the stored ones.

  size_t count() const { return own_.size() + removed_.size(); }
  size_t bytes() const { return own_.bytes() + removed_.bytes(); }
  static size_t bytes_for(const Update& update);  // The most that it adds to that.
  std::vector<Update> updates() const;            // As many as count(), to be applied in order.

 private:
  void remove(Span span, std::string_view own_end, std::string_view kind);
  void hide(Span span);

  // A value is under its node's key. Blind updates are under that key, a zero and their serial.
  SharedMap own_;
  SharedMap removed_;
  SharedMap hidden_;  // The end of each span, by its beginning. No two touch.
  Span around_seen_empty_;
  uint64_t blind_serial_ = 0;
};

}  // namespace larch::client
