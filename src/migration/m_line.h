#pragma once

#include <string>
#include <string_view>
#include <vector>

// Splits M source into commands and tokens. It accepts any text, since a site's routines include other
// vendors' dialects and lines that never run.
namespace larch::migration {

struct Token {
  enum class Kind : uint8_t {
    string,  // Its text is the value.
    number,
    name,
    special,   // A function or special variable. Its text is in capitals, with its dollar sign.
    global,    // Its text lacks the caret, and is empty for a naked or indirect reference.
    extended,  // The ^| or ^[ that begins a reference to another database.
    symbol,
  };
  Kind kind = Kind::symbol;
  std::string text;
  size_t column = 0;  // From 1.
  size_t depth = 0;   // How many parentheses it is inside. A parenthesis is outside itself.

  bool is(char symbol) const { return kind == Kind::symbol && text.front() == symbol; }
};
using Tokens = std::vector<Token>;

struct Command {
  std::string word;  // In capitals, as abbreviated as it was written.
  size_t column = 0;
  Tokens condition;
  std::vector<Tokens> arguments;
};

// Of a routine's line, which starts with a label or a blank.
std::vector<Command> commands_of_line(std::string_view line);
// Of the text that XECUTE takes.
std::vector<Command> commands_of_code(std::string_view code);

// Whether the word is the keyword, or an abbreviation of it with at least that many letters.
bool abbreviates(std::string_view word, std::string_view keyword, size_t least);

// The arguments between the parentheses that follow `tokens[at]`. None if no parenthesis does.
std::vector<Tokens> arguments_after(const Tokens& tokens, size_t at);

}  // namespace larch::migration
