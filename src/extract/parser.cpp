#include "extract/parser.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ostream>
#include <utility>

#include "tree/utf8.h"

namespace larch::extract {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kEndOfDosFile = "\x1a";
constexpr size_t kMostLinesAtEnd = 100;  // End markers, and blank lines among them.
constexpr size_t kReferencesAhead = 8;
constexpr size_t kLongestLineOfMupip = 1 << 20;
// Where GT.M starts a new line unasked: in ^%GO's file, and in one that is opened with no width.
constexpr size_t kWidthOfPercentGo = 2044;
constexpr size_t kWidthOfAFile = 32767;

// It counts bytes, or in UTF-8 mode characters.
bool has_width(std::string_view line, size_t width) {
  if (line.size() < width) return false;
  const auto starts_character = [](char byte) { return (byte & 0xc0) != 0x80; };
  return line.size() == width || std::cmp_equal(std::ranges::count_if(line, starts_character), width);
}

bool starts_with_zwr_node(std::string_view line) try {
  Scanner scanner(line.substr(line.find_first_not_of(" \t")), Dialect::utf8_extract);
  scanner.reference();
  return scanner.skip('=');
} catch (const Error&) {
  return false;
}

// Any other starred line may as well be a note's.
bool is_usual_end_marker(std::string_view line) {
  if (!is_end_marker(line)) return false;
  std::string word(line);
  std::erase_if(word, [](char letter) { return letter == '*' || letter == ' '; });
  return line.size() <= 2 || word == "DONE" || word == "END" || word == "EOF";
}

constexpr std::string_view kToLoadAsItIs =
    "To load it as it is, remove the header's lines, and give --no-header";

[[noreturn]] void refuse_wrapped(size_t width) {
  throw Error(Status::invalid, fmt::format("the exporter seems to have wrapped this line at {} characters; "
                                           "export the globals with `mupip extract` instead",
                                           width));
}

}  // namespace

bool Parser::is_from_backup() {
  skip_header();
  return is_from_backup_;
}

void Parser::skip_header() {
  if (std::exchange(has_read_header_, true)) return;
  while (lookahead_.size() < kMaxHeaderLines) {
    at_.line = lookahead_.size() + 1;
    std::optional<std::string_view> line;
    try {
      line = lines_.next();
    } catch (const Error&) {
      if (lookahead_.empty()) throw;
      bad_line_after_lookahead_ = std::current_exception();
    }
    if (!line) break;
    if (lookahead_.empty() && line->starts_with(kByteOrderMark)) {
      line->remove_prefix(kByteOrderMark.size());
      at_.offset = kByteOrderMark.size();
    }
    lookahead_.emplace_back(*line);
    if (lookahead_.size() == 1) check_kind(lookahead_);  // A binary file's next line may have no end.
  }
  at_.line = 1;
  check_kind(lookahead_);
  const Header header = hints_.no_header ? Header{} : find_header(lookahead_);
  if (header.names_zwr) at_.format = Format::zwr;
  at_.is_extract = header.is_certain;
  at_.nodes_promised = header.nodes;
  at_.exporter = header.exporter;
  at_.ends_every_line = header.nodes > 0 || (header.is_certain && header.is_dated);
  is_from_backup_ = header.is_from_backup;
  const Dialect unnamed = header.is_certain ? Dialect::extract : Dialect::either_extract;
  at_.dialect = hints_.dialect.value_or(header.names_utf8 ? Dialect::utf8_extract : unnamed);
  for (at_.line = 0; at_.line < header.lines;) next_line();
}

std::optional<std::string_view> Parser::next_line() {
  ++at_.line;
  if (lookahead_.empty()) {
    if (bad_line_after_lookahead_) std::rethrow_exception(bad_line_after_lookahead_);
    const auto line = lines_.next();
    if (!line) --at_.line;
    if (line) at_.offset += line->size() + 1;
    return line;
  }
  current_ = std::move(lookahead_.front());
  lookahead_.pop_front();
  at_.offset += current_.size() + 1;
  return current_;
}

// Null at the end. Lines that were given out earlier end.
const std::string* Parser::peek_line(size_t ahead) {
  while (ahead >= lookahead_.size()) {
    if (bad_line_after_lookahead_) std::rethrow_exception(bad_line_after_lookahead_);
    const auto line = lines_.next();
    if (!line) return nullptr;
    lookahead_.emplace_back(*line);
  }
  return &lookahead_[ahead];
}

// The next line that is not blank, or nothing if none is near.
std::string_view Parser::peek_text() {
  for (size_t at = 0; at < kMaxHeaderLines && peek_line(at) != nullptr; ++at) {
    if (const std::string_view text = trim_end(lookahead_[at]); !text.empty()) return text;
  }
  return {};
}

std::optional<Set> Parser::next() {
  skip_header();
  while (const auto line = next_line()) {
    const std::string_view text = trim_end(*line);
    if (text.empty() || is_end_marker(text)) continue;
    ++at_.nodes;
    check_line_has_end();
    // The first part of a wrapped ZWR line would still parse, but then its rest can't start with a node.
    for (const size_t width : {kWidthOfPercentGo, kWidthOfAFile}) {
      if (at_.nodes_promised > 0 || at_.format == Format::go || !has_width(*line, width)) continue;
      current_ = std::string(*line);
      const std::string_view next = peek_text();
      if (!next.empty() && !is_end_marker(next) && !starts_with_zwr_node(next)) refuse_wrapped(width);
      return parse_node(current_);
    }
    return parse_node(*line);
  }
  if (at_.nodes < at_.nodes_promised) {
    ++at_.line;
    throw Error(Status::invalid,
                fmt::format("the extract is cut short: its first line counts {} nodes, and it has {}. If you "
                            "took nodes out on purpose, correct that count",
                            at_.nodes_promised, at_.nodes));
  }
  if (!at_.is_extract)
    throw Error(Status::invalid,
                "the file is not an extract: it has no node, nor a header with a date or ZWR");
  return {};
}

// Any part of a GO value would still parse, and so would half of one that is joined from parts.
void Parser::check_line_has_end() const {
  if (!at_.ends_every_line || !lookahead_.empty() || !lines_.has_given_a_line_with_no_end()) return;
  throw Error(Status::invalid,
              "the line has no end, so the extract may be cut short. If it is whole, add a line feed");
}

void Parser::check_collation(std::string_view line, const Key& key) {
  if (quotes_a_number(line, at_.dialect)) {
    throw Error(Status::invalid,
                fmt::format("^{} has a number in quotes, so the site sorts its numbers as text, which Larch "
                            "can't, and $ORDER would differ. Export the other globals alone. {}",
                            key.name(), kToLoadAsItIs));
  }
  if (at_.format == Format::go) return;
  if (key < at_.last_node && key.name() == at_.last_node.name()) at_.disordered.add(key.name());
  at_.last_node = key;
}

Set Parser::parse_node(std::string_view line) {
  // A UTF-8 process writes nothing but UTF-8.
  if (at_.dialect == Dialect::either_extract && !utf8::is_valid(line)) at_.dialect = Dialect::extract;
  Scanner scanner(trim_end(line), at_.dialect);
  while (scanner.skip(' ') || scanner.skip('\t')) continue;
  if (at_.format == Format::unknown && !scanner.rest().starts_with('^'))
    scanner.fail("the file is not an extract of globals: expected a reference such as ^PAT(7,\"name\")");
  at_.is_extract = true;
  Set node{scanner.reference()};
  check_node(node.key.bytes);
  const bool is_ordered = at_.exporter != Exporter::other;
  if (at_.format == Format::unknown) {
    at_.format = scanner.rest().empty() ? Format::go : Format::zwr;
    if (is_ordered) at_.globals_begun.add(node.key.name());
  }
  if (is_ordered) check_collation(line.substr(0, trim_end(line).size() - scanner.rest().size()), node.key);

  if (at_.format == Format::zwr) {
    scanner.expect('=');
    node.value = scanner.literal();
    scanner.expect_end();
  } else {
    scanner.expect_end();
    // A GO value is raw, so a CR at its end belongs to it unless the reference's line has one too.
    const bool crlf = line.ends_with('\r');
    if (trim_end(line).size() != line.size() - (crlf ? 1 : 0)) {
      scanner.fail("a padded GO file would load padded values; remove the blanks");
    }
    auto value = next_line();
    if (!value) throw Error(Status::invalid, "the file ends before this reference's value");
    check_line_has_end();
    if (crlf && value->ends_with('\r')) value->remove_suffix(1);
    node.value = *value;
    if (is_ordered) read_coming_references();
    check_go_value_is_whole(node);
    check_go_order(node.key);
  }
  check_value(node.value);
  return node;
}

// Exporters other than MUPIP may end a file with two empty lines. Any other blank line is part of a value.
bool Parser::may_go_on_in_blanks() {
  const size_t at_end = at_.exporter == Exporter::mupip ? 0 : 2;
  size_t blanks = 0;
  for (; peek_line(blanks) != nullptr; ++blanks) {
    const std::string& line = lookahead_[blanks];
    if (!trim_end(line).empty()) return blanks > 0 && !is_end_marker(trim_end(line));
    if (line == kEndOfDosFile && peek_line(blanks + 1) == nullptr) break;
    if (blanks == at_end || !(line.empty() || line == "\r")) return true;
  }
  return blanks == 1 && at_.exporter == Exporter::other;  // Of ^%GO's two, an editor may have left one.
}

// Of an end marker that comes next. Exporters put two between globals, in place of a node, and none within
// one.
bool Parser::may_global_end_here(std::string_view name) {
  size_t markers = 0;
  for (size_t at = 0; at < kMostLinesAtEnd; ++at) {
    if (peek_line(at) == nullptr) return true;
    const std::string_view text = trim_end(lookahead_[at]);
    if (is_usual_end_marker(text)) {
      ++markers;
    } else if (!text.empty()) {
      const size_t start = text.find('^') + 1;
      return markers >= 2 && is_reference_alone(text) && text.substr(start, text.find('(') - start) != name;
    }
  }
  return false;
}

void Parser::read_coming_references() try {
  if (!coming_.empty()) coming_.pop_front();
  while (coming_.size() < kReferencesAhead) {
    const std::string* line = peek_line(2 * coming_.size());
    if (line == nullptr) return;
    Scanner scanner(trim_end(*line), at_.dialect);
    Key key = scanner.reference();
    scanner.expect_end();
    coming_.push_back(std::move(key));
  }
} catch (const Error&) {
  return;  // That line is judged in its turn.
}

void Parser::check_go_order(const Key& key) {
  if (may_be_in_value(key, coming_, at_.globals_begun)) {
    throw Error(Status::invalid,
                fmt::format("a reference after this value is out of order, so it may be a line of a value, "
                            "which GO can't hold; export the globals as ZWR. A global that spans regions or "
                            "has its own collation looks the same. {}",
                            kToLoadAsItIs));
  }
  if (!coming_.empty() && coming_.front().name() != key.name()) at_.globals_begun.add(coming_.front().name());
}

// Nothing marks a GO value's end but the reference after it.
void Parser::check_go_value_is_whole(const Set& node) {
  const std::string& value = node.value;
  if (at_.exporter == Exporter::percent_go && has_width(value, kWidthOfPercentGo))
    refuse_wrapped(kWidthOfPercentGo);
  const std::string_view next = peek_text();
  if (is_end_marker(next) && (at_.exporter != Exporter::other || !may_global_end_here(node.key.name()))) {
    throw Error(Status::invalid,
                "a starred line follows this value, so that may be its last line, which GO can't hold; "
                "export the globals as ZWR, or remove that line if it is no part of the value");
  }
  if (next.empty() || is_end_marker(next) || !coming_.empty() || is_reference_alone(next)) {
    if (!may_go_on_in_blanks()) return;
    throw Error(Status::invalid,
                "a blank line follows this value, so it may end in a line feed, which GO can't hold; "
                "export the globals as ZWR, or remove that line if it is no part of the value");
  }
  for (const size_t width : {kWidthOfPercentGo, kWidthOfAFile}) {
    if (has_width(value, width)) refuse_wrapped(width);
  }
  throw Error(
      Status::invalid,
      next.starts_with('(') && next.ends_with(')')
          ? "the next reference has no name, as in an export by RSM's %GS, which can't be read; "
            "export the globals with whole references, as ZWRITE does"
          : "no valid reference follows this value, so it may go on in the next line; mend that line, "
            "or export the globals as ZWR");
}

// `mupip load` refuses a file whose label names another character set than its own.
std::string zwr_header(Dialect dialect, uint64_t nodes, std::string_view position, bool is_from_backup) {
  const std::string now = fmt::format("{:%d-%b-%Y  %H:%M:%S}", fmt::localtime(std::time(nullptr)));
  return fmt::format("{}{}{}{}\n{}{} ZWR\n", label_of_extract(nodes), position.empty() ? "" : " at ",
                     position, dialect == Dialect::utf8_extract ? " UTF-8" : "",
                     is_from_backup ? kMarkOfBackup : "", upper_case(now));
}

void append_zwr_line(const NodeView& node, std::string& out, Dialect dialect) {
  if (dialect == Dialect::utf8_extract) dialect = Dialect::utf8_of_mupip;
  const size_t start = out.size();
  append_reference(node.key, out, dialect);
  const size_t reference_bytes = out.size() - start;
  out.push_back('=');
  append_string(node.value, out, dialect);
  if (out.size() - start > kLongestLineOfMupip) {
    fmt::print(
        stderr,
        "larch: the line of {} is over 1 MiB, so GT.M's `mupip load` may stop there without an error\n",
        std::string_view(out).substr(start, reference_bytes));
  }
  out.push_back('\n');
}

void write(std::ostream& out, std::string_view text) {
  if (!(out << text << std::flush))
    throw std::system_error(errno, std::generic_category(), "can't write the extract");
}

}  // namespace larch::extract
