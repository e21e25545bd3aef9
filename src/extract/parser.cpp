#include "extract/parser.h"

#include <algorithm>

namespace larch::extract {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr size_t kUsualHeaderLines = 2;  // A label and a date.
constexpr size_t kMaxHeaderLines = 10;

std::string_view trim_end(std::string_view line) {
  return line.substr(0, line.find_last_not_of(" \t\r\x1a") + 1);  // DOS ends a file with 0x1a.
}

void skip_blanks(Scanner& scanner) {
  while (scanner.skip(' ') || scanner.skip('\t')) continue;
}

bool starts_with_caret(std::string_view line) {
  Scanner scanner(line);
  skip_blanks(scanner);
  return scanner.skip('^');
}

// Whether a line holds a node, though perhaps a damaged one, so that it must not be passed over as a label.
bool resembles_node(std::string_view line) {
  Scanner scanner(trim_end(line));
  while (scanner.skip(' ') || scanner.skip('\t') || scanner.skip('"')) continue;
  const bool caret = scanner.skip('^');
  if (scanner.word().empty()) return caret;
  if (scanner.skip('^')) scanner.word();
  if (scanner.skip('=')) return true;
  return scanner.skip('(') &&
         (caret || line.find(")=") != std::string_view::npos || scanner.rest().ends_with(')'));
}

void check_is_text(std::string_view line) {
  const auto refuse = [](const char* cause) { throw Error(Status::invalid, cause); };
  if (line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff")) {
    refuse("the file is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`");
  }
  if (line.find('\0') != std::string_view::npos) {
    refuse("the file is not text; unpack it, or extract it again with -format=zwr");
  }
  if (trim_end(line).find('\r') != std::string_view::npos) {
    refuse("the lines end with CR alone; convert them with `tr '\\r' '\\n'`");
  }
}

// Where the header ends, if it ends with a line that names the ZWR format. Its label may then be anything.
std::optional<size_t> end_of_zwr_header(const std::deque<std::string>& lines) {
  for (size_t at = 0; at < lines.size(); ++at) {
    const std::string_view line = trim_end(lines[at]);
    const bool node = starts_with_caret(line) && (at > 0 || resembles_node(line));
    if (node) break;
    const bool date_follows =
        at == 0 && lines.size() > 1 && !starts_with_caret(lines[1]) && !resembles_node(lines[1]);
    if (line.ends_with("ZWR") && !date_follows) return at + 1;
  }
  return {};
}

size_t end_of_plain_header(const std::deque<std::string>& lines) {
  size_t end = 0;
  for (size_t labels = 0; end < lines.size() && labels < kUsualHeaderLines; ++end) {
    if (starts_with_caret(lines[end]) || resembles_node(lines[end])) break;
    if (!trim_end(lines[end]).empty()) ++labels;
  }
  return end;
}

}  // namespace

void Parser::skip_header() {
  while (lookahead_.size() < kMaxHeaderLines) {
    line_number_ = lookahead_.size() + 1;
    auto line = lines_.next();
    if (!line) break;
    if (lookahead_.empty()) {
      if (line->starts_with(kByteOrderMark)) line->remove_prefix(kByteOrderMark.size());
      check_is_text(*line);
    }
    lookahead_.emplace_back(*line);
    if (lookahead_.size() > 1 && starts_with_caret(*line)) break;
  }
  // Even an extract of nothing has a header, so this is what a failed export leaves.
  if (lookahead_.empty()) throw Error(Status::invalid, "the file is empty, without even a header");
  const auto zwr_header = end_of_zwr_header(lookahead_);
  if (zwr_header) format_ = Format::zwr;
  line_number_ = zwr_header ? *zwr_header : end_of_plain_header(lookahead_);
  for (uint64_t skipped = 0; skipped < line_number_; ++skipped) {
    if (trim_end(lookahead_.front()).ends_with("UTF-8")) dialect_ = Dialect::utf8_extract;
    lookahead_.pop_front();
  }
}

std::optional<std::string_view> Parser::next_line() {
  ++line_number_;
  if (lookahead_.empty()) {
    const auto line = lines_.next();
    if (!line) --line_number_;
    return line;
  }
  current_ = std::move(lookahead_.front());
  lookahead_.pop_front();
  return current_;
}

std::optional<Set> Parser::next() {
  if (line_number_ == 0) skip_header();
  while (const auto line = next_line()) {
    const std::string_view text = trim_end(*line);
    const bool trailer = format_ != Format::zwr && (text == "*" || text == "**");  // As DSM and MSM write.
    if (!text.empty() && !trailer) return parse_node(*line);
  }
  return {};
}

Set Parser::parse_node(std::string_view line) {
  Scanner scanner(trim_end(line), dialect_);
  skip_blanks(scanner);
  Set node{scanner.reference()};
  check_node(node.key.bytes);
  if (format_ == Format::unknown) format_ = scanner.rest().empty() ? Format::go : Format::zwr;

  if (format_ == Format::zwr) {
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
    if (crlf && value->ends_with('\r')) value->remove_suffix(1);
    node.value = *value;
  }
  check_value(node.value);
  return node;
}

void append_zwr_line(const NodeView& node, std::string& out) {
  append_reference(node.key, out);
  out.push_back('=');
  append_string(node.value, out);
  out.push_back('\n');
}

}  // namespace larch::extract
