#include "migration/m_line.h"

#include <algorithm>

#include "tree/number.h"
#include "tree/zwr.h"

namespace larch::migration {
namespace {

using Kind = Token::Kind;

class LineScanner {
 public:
  LineScanner(std::string_view line, size_t start) : line_(line), at_(std::min(start, line.size())) {}

  std::vector<Command> commands() {
    std::vector<Command> found;
    while (skip_any(" \t."), at_ < line_.size() && line_[at_] != ';') {
      Command& command = found.emplace_back(Command{.column = at_ + 1});
      command.word = upper_case(word());
      if (skip(':')) command.condition = tokens();
      // What is no command at all is taken for arguments, so that nothing in it is missed.
      if (!skip(' ')) skip('\t');
      if (!next_is(';')) command.arguments = split(tokens());
    }
    return found;
  }

  static std::vector<Tokens> split(const Tokens& tokens) {
    std::vector<Tokens> parts(tokens.empty() ? 0 : 1);
    for (const Token& token : tokens) {
      if (token.is(',') && token.depth == tokens.front().depth) {
        parts.emplace_back();
      } else {
        parts.back().push_back(token);
      }
    }
    return parts;
  }

 private:
  bool next_is(char expected) const { return at_ < line_.size() && line_[at_] == expected; }
  bool skip(char expected) {
    const bool found = next_is(expected);
    at_ += found ? 1 : 0;
    return found;
  }
  void skip_any(std::string_view bytes) { at_ = std::min(line_.find_first_not_of(bytes, at_), line_.size()); }

  std::string_view word() {
    const std::string_view found = Scanner(line_.substr(at_)).word();
    at_ += found.size();
    return found;
  }

  std::string quoted() {
    std::string text;
    while (at_ < line_.size() && (!skip('"') || next_is('"'))) text.push_back(line_[at_++]);
    return text;
  }

  // Up to the next blank outside a string.
  Tokens tokens() {
    Tokens found;
    size_t depth = 0;
    while (at_ < line_.size() && !next_is(' ') && !next_is('\t')) {
      const size_t column = at_ + 1;
      Token token = next_token(found.empty() ? nullptr : &found.back());
      if (token.is(')') && depth > 0) --depth;
      token.column = column;
      token.depth = depth;
      if (token.is('(')) ++depth;
      found.push_back(std::move(token));
    }
    return found;
  }

  Token next_token(const Token* previous) {
    if (skip('"')) return {Kind::string, quoted()};
    if (skip('$')) return {Kind::special, (skip('$') ? "$$" : "$") + upper_case(word())};
    if (skip('^')) {
      const bool after_label =
          previous != nullptr && (previous->kind == Kind::name || previous->kind == Kind::number ||
                                  previous->text.starts_with("$$"));
      if (after_label) return {Kind::symbol, "^"};
      if (next_is('|') || next_is('[')) return {Kind::extended, {'^', line_[at_++]}};
      return {Kind::global, std::string(word())};
    }
    if (is_digit(line_[at_]) || next_is('.')) {
      const size_t start = at_;
      skip_any("0123456789.");
      return {Kind::number, std::string(line_.substr(start, at_ - start))};
    }
    const std::string_view name = word();
    if (!name.empty()) return {Kind::name, std::string(name)};
    return {Kind::symbol, std::string(1, line_[at_++])};
  }

  std::string_view line_;
  size_t at_;
};

}  // namespace

std::vector<Command> commands_of_line(std::string_view line) {
  return LineScanner(line, line.find_first_of(" \t;")).commands();
}

std::vector<Command> commands_of_code(std::string_view code) { return LineScanner(code, 0).commands(); }

bool abbreviates(std::string_view word, std::string_view keyword, size_t least) {
  return word.size() >= least && keyword.starts_with(word);
}

std::vector<Tokens> arguments_after(const Tokens& tokens, size_t at) {
  if (at + 1 >= tokens.size() || !tokens[at + 1].is('(')) return {};
  Tokens inside;
  for (size_t next = at + 2; next < tokens.size() && tokens[next].depth > tokens[at].depth; ++next) {
    inside.push_back(tokens[next]);
  }
  return LineScanner::split(inside);
}

}  // namespace larch::migration
