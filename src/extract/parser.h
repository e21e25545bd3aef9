#pragma once

#include <deque>

#include "extract/line_reader.h"
#include "tree/operations.h"
#include "tree/zwr.h"

namespace larch::extract {

// Reads the nodes of a ZWR or GO extract, and tells which it is. docs/import-export.md lists what it accepts.
class Parser {
 public:
  explicit Parser(Source source) : lines_(std::move(source)) {}

  // The next node, which has passed check(), or none at the end. Throws Error for a bad line.
  std::optional<Set> next();
  // The last line read, which after an error is the bad one.
  uint64_t line_number() const { return line_number_; }

 private:
  enum class Format { unknown, zwr, go };

  void skip_header();
  std::optional<std::string_view> next_line();
  Set parse_node(std::string_view line);

  LineReader lines_;
  std::deque<std::string> lookahead_;
  std::string current_;  // The line last taken from lookahead_.
  uint64_t line_number_ = 0;
  Format format_ = Format::unknown;
  Dialect dialect_ = Dialect::extract;
};

// Appends a node's line as `mupip extract -format=zwr` writes it.
void append_zwr_line(const NodeView& node, std::string& out);

}  // namespace larch::extract
