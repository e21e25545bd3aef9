#pragma once

#include <exception>

#include "extract/header.h"
#include "extract/line_reader.h"
#include "tree/operations.h"
#include "tree/zwr.h"

namespace larch::extract {

// What the user knows of a file that doesn't say so itself.
struct Hints {
  std::optional<Dialect> dialect;
  bool no_header = false;
};

// Reads the nodes of a ZWR or GO extract, and tells which it is. docs/import-export.md lists what it accepts.
class Parser {
 public:
  explicit Parser(Source source, Hints hints = {}) : lines_(std::move(source)), hints_(hints) {}

  // The next node, which has passed check(), or none at the end. Throws Error for a bad line, or at the
  // end of an extract that is cut short.
  std::optional<Set> next();
  // The last line read, which after an error is the bad one.
  uint64_t line_number() const { return line_number_; }

 private:
  enum class Format { unknown, zwr, go };

  void skip_header();
  std::optional<std::string_view> next_line();
  std::string_view peek_text();
  Set parse_node(std::string_view line);
  void check_go_value_is_whole(std::string_view value);

  LineReader lines_;
  Hints hints_;
  Lines lookahead_;
  std::exception_ptr bad_line_after_lookahead_;
  std::string current_;  // The line last taken from lookahead_.
  uint64_t line_number_ = 0;
  uint64_t nodes_ = 0;
  uint64_t nodes_promised_ = 0;
  Format format_ = Format::unknown;
  Dialect dialect_ = Dialect::extract;
  bool wraps_lines_ = false;
  bool is_extract_ = false;  // An exporter's header or a node has been seen.
};

// The two lines with which an extract made now begins.
std::string zwr_header(Dialect dialect, uint64_t nodes);
// Appends a node's line as `mupip extract -format=zwr` writes it.
void append_zwr_line(const NodeView& node, std::string& out, Dialect dialect = Dialect::extract);

}  // namespace larch::extract
