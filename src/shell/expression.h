#pragma once

#include "shell/shell_state.h"
#include "tree/zwr.h"

// The shell's expressions. Parsing gives a function to run later, so a line with a mistake runs in no part.
namespace larch::shell {

using Expression = std::function<std::string(ShellState&)>;
using Reference = std::function<Key(ShellState&)>;

class ExpressionParser {
 public:
  explicit ExpressionParser(Scanner& scanner) : scanner_(scanner) {}

  Expression expression();
  Reference reference();
  Reference lock_name();
  // An argument after a comma, or else the default.
  Expression next_argument(Expression otherwise);

 private:
  Expression term();
  Expression function();
  Reference with_subscripts(std::string name);

  Scanner& scanner_;
  int depth_ = 0;
};

Expression constant(std::string text);
// Whether the word, in any case, is this keyword or its abbreviation to so many letters.
bool is_keyword(std::string_view word, std::string_view keyword, size_t abbreviation = 1);

// The node's value. Throws Error if it has none, as M does.
std::string value_of(Session& session, const Key& key);
// What $ORDER and $QUERY return.
std::string order_text(Session& session, const Key& key, bool reverse);
std::string query_text(Session& session, const Key& key, bool reverse);

}  // namespace larch::shell
