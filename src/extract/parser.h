#pragma once

#include <exception>
#include <iosfwd>

#include "extract/header.h"
#include "extract/line_reader.h"
#include "extract/order.h"
#include "tree/operations.h"
#include "tree/zwr.h"

namespace larch {
constexpr Dialect last_value(Dialect /*any*/) { return Dialect::either_extract; }
}  // namespace larch

namespace larch::extract {

// What the user knows of a file that doesn't say so itself.
struct Hints {
  std::optional<Dialect> dialect;
  bool no_header = false;
};

// Reads the nodes of a ZWR or GO extract, and tells which it is.
class Parser {
 public:
  enum class Format { unknown, zwr, go };
  // All that a parser knows between two nodes.
  struct Place {
    uint64_t offset = 0;  // Of the next line. One too many after a last line with no end.
    uint64_t line = 0;
    uint64_t nodes = 0;
    uint64_t nodes_promised = 0;
    Format format = Format::unknown;
    Dialect dialect = Dialect::extract;
    Exporter exporter = Exporter::other;
    bool is_extract = false;       // An exporter's header or a node has been seen.
    bool ends_every_line = false;  // As every exporter does.
    // Only of MUPIP's and ^%GO's files.
    Names globals_begun;  // In GO.
    Key last_node;        // In ZWR, with the globals that were out of order.
    Names disordered;
    LARCH_FIELDS(offset, line, nodes, nodes_promised, format, dialect, exporter, is_extract, ends_every_line,
                 globals_begun, last_node, disordered)
  };

  explicit Parser(Source source, Hints hints = {}) : lines_(std::move(source)), hints_(hints) {}
  // Goes on where another stopped. The source starts at the place's offset.
  Parser(Source source, const Place& place) : lines_(std::move(source)), at_(place) {}

  // The next node, which has passed check(), or none at the end. Throws Error for a bad line, or at the
  // end of an extract that is cut short.
  std::optional<Set> next();
  // Reads the header if it must, and throws as next() does.
  bool is_from_backup();
  // The last line read, which after an error is the bad one.
  uint64_t line_number() const { return at_.line; }
  uint64_t offset() const { return at_.offset; }
  const Place& place() const { return at_; }

 private:
  void skip_header();
  std::optional<std::string_view> next_line();
  const std::string* peek_line(size_t ahead);
  std::string_view peek_text();
  Set parse_node(std::string_view line);
  void check_line_has_end() const;
  void check_collation(std::string_view line, const Key& key);
  void read_coming_references();
  void check_go_value_is_whole(const Set& node);
  void check_go_order(const Key& key);
  bool may_global_end_here(std::string_view name);
  bool may_go_on_in_blanks();

  LineReader lines_;
  Hints hints_;
  Lines lookahead_;
  std::deque<Key> coming_;  // The references in every other line of lookahead_.
  std::exception_ptr bad_line_after_lookahead_;
  std::string current_;  // The line last taken from lookahead_.
  Place at_;
  bool has_read_header_ = at_.line > 0;
  bool is_from_backup_ = false;
};
constexpr Parser::Format last_value(Parser::Format /*any*/) { return Parser::Format::go; }

// The two lines with which an extract made now begins.
std::string zwr_header(Dialect dialect, uint64_t nodes, std::string_view position = {},
                       bool is_from_backup = false);
// Appends a node's line as `mupip extract -format=zwr` writes it. Warns if `mupip load` would stop there.
void append_zwr_line(const NodeView& node, std::string& out, Dialect dialect = Dialect::extract);
// Flushes too. Throws std::system_error.
void write(std::ostream& out, std::string_view text);

}  // namespace larch::extract
