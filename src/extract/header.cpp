#include "extract/header.h"

#include <algorithm>
#include <array>
#include <optional>
#include <regex>

#include "tree/status.h"
#include "tree/zwr.h"

namespace larch::extract {
namespace {

using namespace std::string_view_literals;

constexpr size_t kUsualHeaderLines = 2;  // A label and a date.
constexpr size_t kLongestDateLine = 200;

struct OtherKind {
  std::string_view start;
  const char* cause;
};
constexpr const char* kCompressed = "the file is compressed; unpack it first";
constexpr const char* kUtf16 = "the file is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`";
constexpr const char* kXml = "the file is an XML export; export the globals with %GO, or as ZWR";
constexpr const char* kBlockExport =
    "the file is a block export (%GOF) of IRIS or Cache; export the globals with %GO, or as ZWR";
constexpr const char* kWebPage = "the file is a web page, not an extract";
constexpr const char* kKids = "the file is a KIDS build, not an extract; install it with KIDS";
constexpr std::array kOtherKinds = std::to_array<OtherKind>({
    {"\x1f\x8b", kCompressed},
    {"PK\x03\x04", kCompressed},
    {"BZh9", kCompressed},
    {"\xfd\x37zXZ", kCompressed},
    {"\x28\xb5\x2f\xfd", kCompressed},
    {"\xff\xfe", kUtf16},
    {"\xfe\xff", kUtf16},
    {"<?XML", kXml},
    {"<EXPORT ", kXml},
    {"<!DOCTYPE", kWebPage},
    {"<HTML", kWebPage},
    {"$TXT ", kKids},
    {"$KID ", kKids},
    {"VERSION HTTPS://GIT-LFS", "the file is a Git LFS pointer, not an extract; run `git lfs pull`"},
});

[[noreturn]] void refuse(const char* cause) { throw Error(Status::invalid, cause); }

std::string_view trim(std::string_view line) {
  line = trim_end(line);
  return line.substr(std::min(line.find_first_not_of(" \t"), line.size()));
}

bool starts_with_caret(std::string_view line) { return trim(line).starts_with('^'); }

// Such as a prompt, a form feed or a terminal's escape. Words before a reference alone are a label.
bool has_node_after_junk(std::string_view line) {
  const size_t caret = line.find('^');
  if (caret == 0 || caret == std::string_view::npos) return false;
  Scanner rest(line.substr(caret + 1));
  if (rest.word().empty()) return false;
  if (rest.skip('=') || (rest.skip('(') && rest.rest().find(")=") != std::string_view::npos)) return true;
  const std::string_view before = line.substr(0, caret);
  return before.find(' ') == std::string_view::npos && Scanner(before).word() != before && before != "\"";
}

// Whether a line holds a node, though perhaps a damaged one, so that it must not be passed over as a label.
bool resembles_node(std::string_view line) {
  if (has_node_after_junk(trim(line))) return true;
  Scanner scanner(trim(line));
  while (scanner.skip('"')) continue;
  const bool caret = scanner.skip('^');
  if (scanner.word().empty()) return caret;
  if (scanner.skip('^')) scanner.word();
  if (scanner.skip('=')) return true;
  return scanner.skip('(') &&
         (caret || line.find(")=") != std::string_view::npos || scanner.rest().ends_with(')'));
}

bool is_prose(std::string_view line) { return !starts_with_caret(line) && !resembles_node(line); }

bool holds(std::string_view line, const std::regex& pattern) {
  return line.size() <= kLongestDateLine && is_prose(line) && line.find('^') == std::string_view::npos &&
         std::regex_search(upper_case(line), pattern);
}

// Such as 2 March 2026, Mar 02, 2026, 2026-03-02 and 3/2/26.
bool has_date(std::string_view line) {
  static const std::regex kDate(R"((JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)[A-Z]*[- ](\d,? )?\d\d)"
                                R"(|\d\d?([-/.])\d\d?\3\d\d)");
  return holds(line, kDate);
}

// The time of an export with the name of its exporter or format, as MUPIP and %GO write it. A time alone
// could as well be a node's value.
bool is_exporters_stamp(std::string_view line) {
  static const std::string kTime = R"( ?\d\d?[- ][A-Z]{3}[- ]\d\d(\d\d)? +\d\d?:\d\d(:\d\d)?)";
  static const std::regex kStamp("^((GT\\.M|YOTTADB) " + kTime + "( GL?O)?|" + kTime +
                                 "( [AP]M)? +(GL?O|CACH.*|IRIS))$");
  return holds(trim_end(line), kStamp);
}

// MUPIP's date has no engine's name before it, and two blanks after it.
Exporter exporter_of(std::string_view stamp) {
  static const std::regex kOfMupip(R"(^\d\d-[A-Z]{3}-\d{4}  \d\d:\d\d:\d\d( GL?O| ZWR)?$)");
  if (holds(trim_end(stamp), kOfMupip)) return Exporter::mupip;
  const bool names_engine = stamp.starts_with("GT.M ") || stamp.starts_with("YottaDB ");
  return names_engine && has_date(stamp) ? Exporter::percent_go : Exporter::other;
}

uint64_t nodes_in_label(const std::string& line) {
  static const std::regex kLabel(R"(^Larch extract of (\d{1,19}) nodes\b)");
  std::smatch match;
  const bool counts = line.size() <= kLongestDateLine && std::regex_search(line, match, kLabel);
  return counts ? std::stoull(match[1]) : 0;
}

// Where the header ends, if it ends with a line that names the ZWR format. Its label may then be anything.
std::optional<size_t> end_of_zwr_header(const Lines& lines) {
  for (size_t at = 0; at < lines.size(); ++at) {
    const std::string_view line = trim_end(lines[at]);
    if (starts_with_caret(line) && (at > 0 || resembles_node(line))) break;
    const bool date_follows = at == 0 && lines.size() > 1 && is_prose(lines[1]);
    if (line.ends_with("ZWR") && !date_follows) return at + 1;
  }
  return {};
}

// A label is whatever the operator typed, which may well be the name of the global.
bool has_label_like_a_node(const Lines& lines) {
  if (lines.size() < kUsualHeaderLines) return false;
  // Some exporters put the date first. Were the label a reference, the one after it would be its value.
  if (has_date(lines[0]) && lines.size() > 3 && !is_prose(lines[1])) {
    if (!is_reference_alone(lines[2])) return false;
    const std::string_view next = trim(lines[3]);
    if (!is_reference_alone(lines[1]) || !(is_reference_alone(next) || next.empty() || is_end_marker(next)))
      return true;
    refuse(
        "the line after the date may be a label or a node; remove the header's lines, and give --no-header");
  }
  if (is_prose(lines[0]) || !has_date(lines[1])) return false;
  if (!is_reference_alone(lines[0]) || is_exporters_stamp(lines[1]) || trim_end(lines[1]).ends_with(" ZWR"))
    return true;
  refuse(
      "the first two lines may be a label and a date, or a node and its value; "
      "remove them if they are a header, and else give --no-header");
}

size_t end_of_plain_header(const Lines& lines) {
  size_t end = 0;
  for (size_t labels = 0; end < lines.size() && labels < kUsualHeaderLines && is_prose(lines[end]); ++end) {
    if (!trim_end(lines[end]).empty()) ++labels;
  }
  return end;
}

}  // namespace

std::string_view trim_end(std::string_view line) {
  return line.substr(0, line.find_last_not_of(" \t\r\x1a") + 1);
}

bool is_reference_alone(std::string_view line) {
  try {
    Scanner scanner(trim(line), Dialect::utf8_extract);
    scanner.reference();
    return scanner.rest().empty();
  } catch (const Error&) {
    return false;
  }
}

std::string label_of_extract(uint64_t nodes) {
  return "Larch extract of " + std::to_string(nodes) + " nodes";
}

bool is_end_marker(std::string_view line) { return line.starts_with('*') && line.ends_with('*'); }

void check_kind(const Lines& first) {
  // Even an extract of nothing has a header, so this is what a failed export leaves.
  if (first.empty()) refuse("the file is empty, without even a header");
  const auto text = std::ranges::find_if(first, [](const auto& line) { return !trim(line).empty(); });
  const std::string start = text == first.end() ? "" : upper_case(trim(*text).substr(0, kLongestDateLine));
  for (const OtherKind& kind : kOtherKinds) {
    if (start.starts_with(upper_case(kind.start))) refuse(kind.cause);
  }
  for (const std::string& line : first) {
    if (starts_with_caret(line)) break;
    if (line.starts_with("**KIDS**")) refuse(kKids);
    if (line.find("\0~%GOF~"sv) != std::string::npos) refuse(kBlockExport);
    if (line.find('\0') != std::string::npos)
      refuse(
          "the file is not text; unpack it if it is packed, and else export the globals again as ZWR or with "
          "%GO");
  }
  if (trim_end(first.front()).find('\r') != std::string_view::npos)
    refuse("the lines end with CR alone; convert them with `tr '\\r' '\\n'`");
}

Header find_header(const Lines& first) {
  const std::optional<size_t> zwr = end_of_zwr_header(first);
  Header header{.lines = zwr.value_or(kUsualHeaderLines)};
  if (!zwr && !has_label_like_a_node(first)) header.lines = end_of_plain_header(first);
  for (size_t at = 0; at < header.lines; ++at) {
    header.names_utf8 |= trim_end(first[at]).ends_with("UTF-8");
    if (at > 0 && header.exporter == Exporter::other) header.exporter = exporter_of(first[at]);
    header.is_from_backup |= first[at].starts_with(kMarkOfBackup);
    header.is_dated |= has_date(first[at]);
    header.nodes += nodes_in_label(first[at]);
  }
  if (first.front().starts_with("Larch extract")) header.exporter = Exporter::other;  // With MUPIP's date.
  header.names_zwr = header.lines > 0 && trim_end(first[header.lines - 1]).ends_with("ZWR");
  header.is_certain = header.names_zwr || (header.is_dated && header.lines >= kUsualHeaderLines);
  return header;
}

}  // namespace larch::extract
