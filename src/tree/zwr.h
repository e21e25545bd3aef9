#pragma once

#include <string>
#include <string_view>

#include "tree/key.h"

// References and literals in M syntax, as ZWRITE prints them: ^PAT(7,"a""b"_$C(9)).
// Parsing throws Error. It checks syntax only, and leaves the limits to check() in tree/operations.h.
namespace larch {

Key parse_reference(std::string_view text);
Key parse_lock_name(std::string_view text);  // Without a caret, it is a local_lock_name().
std::string parse_literal(std::string_view text);

std::string format_reference(const Key& key);        // Also for lock names. The empty key gives "".
std::string format_literal(std::string_view bytes);  // Canonical numbers are bare.
std::string list_reference(const Key& key);          // For tables and JSON: in Dialect::utf8_listing.

enum class Dialect {
  source,         // As in an M program, where a bare 007 is the number 7.
  extract,        // As `mupip load` reads it, where a bare 007 is the text "007".
  utf8_extract,   // And $C(200) is the UTF-8 form of that code point. $ZCH is always bytes.
  utf8_listing,   // Only printed: as that, but with $C for ASCII, which means the same in every mode.
  utf8_of_mupip,  // Only printed: as MUPIP does, with $C for all that is UTF-8. Only that mode reads it.
  either_extract  // `extract` or `utf8_extract`, so a $C that they read differently is an error.
};

// The same, for callers that reuse a buffer. `key` is Key::bytes, and append_string() quotes numbers too.
void append_reference(std::string_view key, std::string& out, Dialect dialect = Dialect::extract);
void append_literal(std::string_view bytes, std::string& out, Dialect dialect);
void append_string(std::string_view bytes, std::string& out, Dialect dialect = Dialect::extract);

// Reads references and literals out of a longer text. Its errors give a column, and none of the text.
class Scanner {
 public:
  explicit Scanner(std::string_view text, Dialect dialect = Dialect::source)
      : rest_(text), size_(text.size()), dialect_(dialect) {}

  std::string_view rest() const { return rest_; }
  bool skip(char expected);
  void expect(char expected);
  void expect_end() const;
  [[noreturn]] void fail(std::string_view cause) const;

  std::string_view word();  // Letters, digits and %. May be empty.
  std::string_view global_name();
  std::string global_or_local_name();  // As Key::of takes it.
  Key reference();
  Key lock_name();
  // Strings, numbers and $C(...), joined by _.
  std::string literal();
  void append_term(std::string& out);  // One of a literal's parts.

 private:
  Key with_subscripts(std::string_view name);
  void append_quoted(std::string& out);
  void append_characters(std::string& out);
  void append_number(std::string& out);

  std::string_view rest_;
  size_t size_;
  Dialect dialect_;
};

// The word in capitals, for M's keywords, which ignore case.
std::string upper_case(std::string_view word);

}  // namespace larch
