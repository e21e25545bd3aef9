#include "shell/expression.h"

namespace larch::shell {
namespace {

constexpr int kMaxNesting = 64;

bool is_reverse(std::string_view direction) {
  if (direction != "1" && direction != "-1") throw Error(Status::invalid, "a direction is 1 or -1");
  return direction == "-1";
}

}  // namespace

Expression constant(std::string text) {
  return [text = std::move(text)](ShellState& /*shell*/) { return text; };
}

bool is_keyword(std::string_view word, std::string_view keyword, size_t abbreviation) {
  const std::string upper = upper_case(word);
  return upper == keyword || upper == keyword.substr(0, abbreviation);
}

std::string value_of(Session& session, const Key& key) {
  auto value = session.get(key);
  if (!value) throw Error(Status::invalid, format_reference(key) + " has no value");
  return std::move(*value);
}

std::string order_text(Session& session, const Key& key, bool reverse) {
  const auto sibling = session.order(key, reverse);
  if (!sibling) return "";
  return sibling->depth() == 0 ? format_reference(*sibling) : sibling->last_subscript();
}

std::string query_text(Session& session, const Key& key, bool reverse) {
  const auto node = session.query(key, reverse);
  return node ? format_reference(node->key) : "";
}

Expression ExpressionParser::expression() {
  if (++depth_ > kMaxNesting) scanner_.fail("the expression is nested too deeply");
  std::vector<Expression> terms;
  do {
    terms.push_back(term());
  } while (scanner_.skip('_'));
  --depth_;
  return [terms = std::move(terms)](ShellState& shell) {
    std::string text;
    for (const Expression& term : terms) check_value(text += term(shell));
    return text;
  };
}

Expression ExpressionParser::next_argument(Expression otherwise) {
  return scanner_.skip(',') ? expression() : std::move(otherwise);
}

Expression ExpressionParser::term() {
  if (scanner_.rest().starts_with('^')) {
    return [node = reference()](ShellState& shell) { return value_of(shell.session, node(shell)); };
  }
  Scanner ahead = scanner_;
  if (ahead.skip('$')) {
    const std::string_view name = ahead.word();
    if (!is_keyword(name, "CHAR") && !is_keyword(name, "ZCHAR", 3)) return function();
  }
  std::string text;
  scanner_.append_term(text);
  return constant(std::move(text));
}

Expression ExpressionParser::function() {
  const Scanner start = scanner_;
  scanner_.expect('$');
  const std::string_view name = scanner_.word();
  if (is_keyword(name, "TEST")) return [](ShellState& shell) { return shell.test ? "1" : "0"; };

  const auto first_argument = [this] {
    scanner_.expect('(');
    return reference();
  };
  Expression call;
  if (is_keyword(name, "GET")) {
    const Reference node = first_argument();
    call = [node, otherwise = next_argument(constant(""))](ShellState& shell) {
      return shell.session.get(node(shell)).value_or(otherwise(shell));
    };
  } else if (is_keyword(name, "DATA")) {
    call = [node = first_argument()](ShellState& shell) {
      return std::to_string(shell.session.data(node(shell)));
    };
  } else if (is_keyword(name, "ORDER") || is_keyword(name, "QUERY")) {
    const auto step = is_keyword(name, "ORDER") ? order_text : query_text;
    const Reference node = first_argument();
    call = [step, node, direction = next_argument(constant("1"))](ShellState& shell) {
      const Key key = node(shell);
      return step(shell.session, key, is_reverse(direction(shell)));
    };
  } else if (is_keyword(name, "INCREMENT") || is_keyword(name, "INCREMENT", 4)) {
    const Reference node = first_argument();
    call = [node, by = next_argument(constant("1"))](ShellState& shell) {
      const Key key = node(shell);
      return shell.session.increment(key, by(shell));
    };
  } else {
    start.fail("expected $GET, $DATA, $ORDER, $QUERY, $INCREMENT, $TEST or $CHAR");
  }
  scanner_.expect(')');
  return call;
}

Reference ExpressionParser::reference() { return with_subscripts(std::string(scanner_.global_name())); }

Reference ExpressionParser::lock_name() { return with_subscripts(scanner_.global_or_local_name()); }

Reference ExpressionParser::with_subscripts(std::string name) {
  check_lock_name(Key::of(name));  // Now, so that no part of a line with a bad name runs.
  std::vector<Expression> subscripts;
  if (scanner_.skip('(')) {
    do {
      subscripts.push_back(expression());
    } while (scanner_.skip(','));
    scanner_.expect(')');
  }
  return [name = std::move(name), subscripts = std::move(subscripts)](ShellState& shell) {
    Key key = Key::of(name);
    for (const Expression& subscript : subscripts) key.append(subscript(shell));
    return key;
  };
}

}  // namespace larch::shell
