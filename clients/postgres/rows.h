#pragma once

#include "cursor.h"

namespace larch_fdw {

// The subscripts that are wanted at one level: spans of their bytes, in order and apart.
using Choice = std::vector<larch::Span>;

larch::Span all_subscripts();
larch::Span all_numbers();
larch::Span only(std::string_view subscript);
Choice common_to(const Choice& one, const Choice& other);

// A node that columns are taken from.
struct Source {
  std::string below;      // The bytes of its key, after the row's.
  bool is_lines = false;  // Its value is that of each (n,0) below it, where n is positive, one to a line.
  auto operator<=>(const Source&) const = default;
};

// Finds each node whose subscripts are among the choices and which has a value or descendants, in M's order.
class Rows {
 public:
  // The sources are in order, and distinct.
  Rows(Instant& instant, std::string_view global, std::vector<Choice> levels,
       const std::vector<Source>& sources, Traffic& traffic);

  bool next();
  const larch::Key& key() const { return key_; }
  std::string_view subscript(size_t level) const { return subscripts_[level]; }  // Encoded.
  const std::string& value(size_t source) const { return values_[source]; }      // Empty if there is none.

 private:
  void open_cursors();
  bool finds_row();
  void gather();
  void gather_lines(std::string& text);
  const larch::NodeView* seek_past(std::string_view key);

  Instant& instant_;
  const larch::Key global_;
  const std::vector<Choice> levels_;
  const std::vector<Source>& sources_;
  Traffic& traffic_;

  // Leading levels that list their subscripts make roots, each with its cursor. This counts through them.
  std::vector<size_t> next_root_;
  bool has_more_roots_ = true;
  std::deque<Cursor> cursors_;
  bool has_begun_ = false;
  const larch::NodeView* node_ = nullptr;  // Of the first cursor.

  larch::Key key_;
  std::vector<std::string_view> subscripts_;
  std::vector<std::string> values_;
  std::string target_;
};

}  // namespace larch_fdw
