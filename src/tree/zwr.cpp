#include "tree/zwr.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

#include "tree/operations.h"
#include "tree/subscript.h"
#include "tree/utf8.h"

namespace larch {
namespace {

constexpr int kMaxCodesPerCall = 256;  // GT.M takes no more arguments than this.

bool is_utf8(Dialect dialect) {
  return dialect == Dialect::utf8_extract || dialect == Dialect::utf8_listing ||
         dialect == Dialect::utf8_of_mupip;
}

// GT.M refuses these.
bool is_noncharacter(uint32_t code) {
  return (code >= 0xfdd0 && code <= 0xfdef) || (code & 0xfffe) == 0xfffe;
}

// Unicode's categories Cf and Co, as of 15.0.
bool is_format_or_private(uint32_t code) {
  static constexpr auto kRanges = std::to_array<std::pair<uint32_t, uint32_t>>(
      {{0xad, 0xad},       {0x600, 0x605},     {0x61c, 0x61c},     {0x6dd, 0x6dd},     {0x70f, 0x70f},
       {0x890, 0x891},     {0x8e2, 0x8e2},     {0x180e, 0x180e},   {0x200b, 0x200f},   {0x202a, 0x202e},
       {0x2060, 0x206f},   {0xe000, 0xf8ff},   {0xfeff, 0xfeff},   {0xfff9, 0xfffb},   {0x110bd, 0x110bd},
       {0x110cd, 0x110cd}, {0x13430, 0x1343f}, {0x1bca0, 0x1bca3}, {0x1d173, 0x1d17a}, {0xe0001, 0xe007f},
       {0xf0000, 0x10ffff}});
  return std::ranges::any_of(kRanges,
                             [code](auto range) { return code >= range.first && code <= range.second; });
}

// The size of the character at the start of the text, or zero if it can't stand between quotes.
size_t printable_size(std::string_view text, Dialect dialect) {
  if (text.empty()) return 0;
  const auto byte = static_cast<uint8_t>(text.front());
  if (byte < 128) return byte >= 32 && byte < 127 ? 1 : 0;
  if (!is_utf8(dialect)) return byte >= 160 && byte < 255 ? 1 : 0;
  const auto character = utf8::first_character(text);
  if (!character) return 0;
  const uint32_t code = character->code;
  if (dialect == Dialect::utf8_listing && !utf8::is_shown(code)) return 0;
  if (dialect == Dialect::utf8_of_mupip && is_format_or_private(code)) return 0;
  const bool ends_line = code == 0x2028 || code == 0x2029;
  return code >= 160 && !ends_line && !is_noncharacter(code) ? character->size : 0;
}

void take_quoted(std::string_view& bytes, std::string& out, Dialect dialect) {
  out.push_back('"');
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"'; };
  while (size_t size = printable_size(bytes, dialect)) {
    if (bytes.front() == '"') out.push_back('"');
    while (size < bytes.size() && is_plain(bytes[size])) ++size;
    out.append(bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
  out.push_back('"');
}

// The start of the text as an argument of $C, or none if its first byte needs $ZCH.
std::optional<utf8::Character> argument_of_char(std::string_view text, Dialect dialect) {
  const auto byte = static_cast<uint8_t>(text.front());
  if (dialect == Dialect::utf8_of_mupip) {
    const auto character = utf8::first_character(text);
    return character && !is_noncharacter(character->code) ? character : std::nullopt;
  }
  if (dialect == Dialect::utf8_extract || (is_utf8(dialect) && byte >= 128)) return std::nullopt;
  return utf8::Character{byte, 1};
}

void take_codes(std::string_view& bytes, std::string& out, Dialect dialect) {
  std::optional<bool> is_in_char;
  for (int codes = 0; !bytes.empty() && printable_size(bytes, dialect) == 0;) {
    const std::optional<utf8::Character> argument = argument_of_char(bytes, dialect);
    const bool switches = is_in_char && *is_in_char != argument.has_value();
    if (switches ? dialect != Dialect::utf8_of_mupip : codes == kMaxCodesPerCall) break;
    if (switches) {  // MUPIP's count goes on from one function to the other, and misses this code.
      out.back() = ')';
      out.push_back('_');
    } else {
      ++codes;
    }
    if (switches || !is_in_char) out.append(argument ? "$C(" : "$ZCH(");
    is_in_char = argument.has_value();
    const auto [code, size] = argument.value_or(utf8::Character{static_cast<uint8_t>(bytes.front()), 1});
    out.append(std::to_string(code)).push_back(',');
    bytes.remove_prefix(size);
  }
  out.back() = ')';
}

template <class Value>
Value parse_whole(std::string_view text, Value (Scanner::*part)()) {
  Scanner scanner(text);
  Value value = (scanner.*part)();
  scanner.expect_end();
  return value;
}

}  // namespace

Key parse_reference(std::string_view text) { return parse_whole(text, &Scanner::reference); }
Key parse_lock_name(std::string_view text) { return parse_whole(text, &Scanner::lock_name); }
std::string parse_literal(std::string_view text) { return parse_whole(text, &Scanner::literal); }

std::string format_reference(const Key& key) {
  std::string text;
  append_reference(key.bytes, text);
  return text;
}

std::string format_literal(std::string_view bytes) {
  std::string text;
  append_literal(bytes, text, Dialect::source);
  return text;
}

std::string list_reference(const Key& key) {
  std::string text;
  append_reference(key.bytes, text, Dialect::utf8_listing);
  return text;
}

void append_reference(std::string_view key, std::string& out, Dialect dialect) {
  if (key.empty()) return;
  if (key.starts_with(kLocalLockMark)) {
    key.remove_prefix(1);
  } else {
    out.push_back('^');
  }
  out.append(subscript::take(key));
  if (key.empty()) return;
  for (char separator = '('; !key.empty(); separator = ',') {
    out.push_back(separator);
    append_literal(subscript::decode(subscript::take(key)), out, dialect);
  }
  out.push_back(')');
}

void append_literal(std::string_view bytes, std::string& out, Dialect dialect) {
  if (Number::canonical(bytes)) {
    out.append(bytes);
  } else {
    append_string(bytes, out, dialect);
  }
}

void append_string(std::string_view bytes, std::string& out, Dialect dialect) {
  if (bytes.empty()) out.append("\"\"");
  while (!bytes.empty()) {
    printable_size(bytes, dialect) > 0 ? take_quoted(bytes, out, dialect) : take_codes(bytes, out, dialect);
    if (!bytes.empty()) out.push_back('_');
  }
}

std::string upper_case(std::string_view word) {
  std::string upper(word);
  for (char& c : upper) c = c >= 'a' && c <= 'z' ? static_cast<char>(c - 'a' + 'A') : c;
  return upper;
}

bool Scanner::skip(char expected) {
  if (!rest_.starts_with(expected)) return false;
  rest_.remove_prefix(1);
  return true;
}

void Scanner::expect(char expected) {
  if (!skip(expected)) fail(fmt::format("expected '{}'", expected));
}

void Scanner::expect_end() const {
  if (!rest_.empty()) fail("unexpected text");
}

void Scanner::fail(std::string_view cause) const {
  throw Error(Status::invalid, fmt::format("{} at column {}", cause, size_ - rest_.size() + 1));
}

std::string_view Scanner::word() {
  const auto in_word = [](unsigned char c) { return c == '%' || (c < 128 && std::isalnum(c) != 0); };
  const std::string_view word(rest_.begin(), std::find_if_not(rest_.begin(), rest_.end(), in_word));
  rest_.remove_prefix(word.size());
  return word;
}

std::string_view Scanner::global_name() {
  if (!skip('^')) fail("expected a reference such as ^PAT(7,\"name\")");
  if (rest_.starts_with('|') || rest_.starts_with('['))
    fail("there is one database, so a reference can't name another");
  const std::string_view name = word();
  if (name.empty()) fail("expected a name");
  if (rest_.starts_with('.')) fail("a global's name can't hold a dot");
  return name;
}

std::string Scanner::global_or_local_name() {
  const std::string_view local = word();
  return local.empty() ? std::string(global_name()) : local_lock_name(local);
}

Key Scanner::reference() { return with_subscripts(global_name()); }

Key Scanner::lock_name() { return with_subscripts(global_or_local_name()); }

Key Scanner::with_subscripts(std::string_view name) {
  Key key = Key::of(name);
  if (!skip('(')) return key;
  do {
    key.append(literal());
  } while (skip(','));
  if (!skip(')')) fail("expected ',' or ')'");
  return key;
}

std::string Scanner::literal() {
  std::string bytes;
  do {
    append_term(bytes);
  } while (skip('_'));
  return bytes;
}

void Scanner::append_term(std::string& out) {
  if (skip('"')) {
    append_quoted(out);
  } else if (skip('$')) {
    append_characters(out);
  } else {
    append_number(out);
  }
}

void Scanner::append_quoted(std::string& out) {
  while (true) {
    const size_t size = rest_.find('"');
    if (size == std::string_view::npos) fail("no closing quote for the string");
    out.append(rest_.substr(0, size));
    rest_.remove_prefix(size + 1);
    if (!skip('"')) return;
    out.push_back('"');
  }
}

void Scanner::append_characters(std::string& out) {
  const std::string function = upper_case(word());
  const bool characters = function == "C" || function == "CHAR";
  if (!characters && function != "ZCH" && function != "ZCHAR") fail("expected $C or $ZCH");
  const bool unicode = characters && dialect_ == Dialect::utf8_extract;
  expect('(');
  do {
    uint32_t code = 0;
    const auto parsed = std::from_chars(rest_.data(), rest_.data() + rest_.size(), code);
    // A UTF-8 process prints character 255 as it is, so only M mode writes $C(255).
    if (characters && dialect_ == Dialect::either_extract && code > 127 && code != UINT8_MAX) {
      fail("no header names the character set, so give --charset M or --charset UTF-8 for the $C");
    }
    if (parsed.ec != std::errc() || (unicode ? !utf8::is_character(code) : code > UINT8_MAX)) {
      if (unicode) fail("expected a Unicode code point");
      fail(characters && dialect_ == Dialect::extract
               ? "expected a character code from 0 to 255, unless --charset UTF-8 is given,"
               : "expected a character code from 0 to 255");
    }
    rest_.remove_prefix(static_cast<size_t>(parsed.ptr - rest_.data()));
    if (unicode) {
      utf8::append(code, out);
    } else {
      out.push_back(static_cast<char>(code));
    }
  } while (skip(','));
  if (!skip(')')) fail("expected ',' or ')'");
}

void Scanner::append_number(std::string& out) {
  size_t size = rest_.starts_with('-') || (rest_.starts_with('+') && dialect_ == Dialect::source) ? 1 : 0;
  const auto skip_digits = [&] {
    const size_t start = size;
    while (size < rest_.size() && is_digit(rest_[size])) ++size;
    return size - start;
  };
  size_t digits = skip_digits();
  if (rest_.substr(size).starts_with('.')) {
    ++size;
    digits += skip_digits();
  }
  if (digits == 0) fail("expected a number, a quoted string or $C(...)");
  if (dialect_ == Dialect::source) {
    out.append(Number::take(rest_).text());
  } else {
    out.append(rest_.substr(0, size));
    rest_.remove_prefix(size);
  }
}

}  // namespace larch
