#include "shell/commands.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <system_error>

#include "client/submit.h"
#include "shell/expression.h"
#include "tree/number.h"

namespace larch::shell {
namespace {

constexpr std::string_view kHelp =
    R"(set ^A(1,"x")="text",^B=2      also set $piece(^A,"^",2)=... and $extract(^A,1,3)=...
write ^A(1,"x"),!              also $get, $data, $order, $query, $increment, $test, and _ to join
zwrite ^A(1)                   list a subtree, or with no argument every global
kill ^A(1)                     remove a subtree; zkill removes only the value
merge ^B=^A(1)                 copy a subtree
lock +^A(1):5                  wait 5 s for a lock and set $test; lock -^A(1) frees it, and lock alone all
halt                           leave, as does Ctrl-D
)";

using Action = std::function<void(ShellState&)>;

// Before the next command runs, since that may kill what was to be listed.
void flush(ShellState& shell) {
  if (!shell.out.flush()) throw std::system_error(errno, std::generic_category(), "can't write the output");
}

void write(ShellState& shell, std::string_view text) {
  shell.out << text;
  if (!text.empty()) shell.line_open = !text.ends_with('\n');
}

void end_line(ShellState& shell) {
  if (shell.line_open) write(shell, "\n");
  flush(shell);
}

void zwrite(ShellState& shell, const Key& root) {
  end_line(shell);
  for (const NodeView& node : shell.session.walk({.root = root})) {
    if (shell.interrupted()) throw Error(Status::cancelled, "interrupted");
    shell.out << format_reference({std::string(node.key)}) << '=' << format_literal(node.value) << '\n';
  }
}

void lock(ShellState& shell, const Lock& request) {
  auto pending = submit(shell.session, Command(request));
  while (pending.wait_for(50ms) != std::future_status::ready) {
    if (shell.interrupted()) shell.session.cancel_lock();
  }
  const Result result = pending.get();
  if (result.status != Status::lock_timeout) or_throw(result);
  if (request.timeout) shell.test = result.ok();
}

// The text as a number, within a range that converts to integers safely.
double bounded_number(std::string_view text) {
  return std::clamp(std::stod(Number::read(text).text()), -1e12, 1e12);
}

int64_t position(std::string_view text) { return static_cast<int64_t>(bounded_number(text)); }

class LineParser {
 public:
  explicit LineParser(std::string_view line) : scanner_(line) {}

  std::vector<Action> parse() {
    std::vector<Action> actions;
    while (true) {
      while (scanner_.skip(' ') || scanner_.skip('\t')) continue;
      if (at_end()) return actions;
      command(actions);
    }
  }

 private:
  struct Verb {
    std::string_view keyword;
    size_t abbreviation;
    Action (LineParser::*argument)();  // Null if it takes none.
    void (*alone)(ShellState&);        // Null if it needs one.
  };

  static const Verb* find_verb(std::string_view word) {
    constexpr auto kHalt = [](ShellState& shell) { shell.halted = true; };
    static constexpr std::array<Verb, 11> kVerbs = {{
        {"SET", 1, &LineParser::set_argument, nullptr},
        {"WRITE", 1, &LineParser::write_argument, nullptr},
        {"ZWRITE", 3, &LineParser::zwrite_argument, [](ShellState& shell) { zwrite(shell, {}); }},
        {"KILL", 1, &LineParser::kill_argument<Kill>, nullptr},
        {"ZKILL", 2, &LineParser::kill_argument<Zkill>, nullptr},
        {"MERGE", 1, &LineParser::merge_argument, nullptr},
        {"LOCK", 1, &LineParser::lock_argument, [](ShellState& shell) { shell.session.unlock_all(); }},
        {"HALT", 1, nullptr, kHalt},
        {"QUIT", 1, nullptr, kHalt},
        {"EXIT", 4, nullptr, kHalt},
        {"HELP", 4, nullptr, [](ShellState& shell) { write(shell, kHelp); }},
    }};
    const auto* found = std::find_if(kVerbs.begin(), kVerbs.end(), [&](const Verb& verb) {
      return is_keyword(word, verb.keyword, verb.abbreviation);
    });
    return found == kVerbs.end() ? nullptr : found;
  }

  bool at_end() const { return scanner_.rest().empty() || scanner_.rest().starts_with(';'); }
  bool at_gap() const { return at_end() || scanner_.rest().starts_with(' '); }

  void command(std::vector<Action>& actions) {
    const Scanner start = scanner_;
    const Verb* verb = find_verb(scanner_.word());
    if (verb == nullptr) start.fail("expected a command (`help` lists them)");
    if (!at_end()) scanner_.expect(' ');
    if (at_gap() || verb->argument == nullptr) {
      if (verb->alone == nullptr) scanner_.fail("expected an argument");
      actions.emplace_back(verb->alone);
      return;
    }
    do {
      actions.push_back((this->*verb->argument)());
    } while (scanner_.skip(','));
    if (!at_gap()) scanner_.expect_end();
  }

  Action set_argument() {
    if (scanner_.skip('$')) return set_part();
    const Reference node = expressions_.reference();
    scanner_.expect('=');
    return [node, value = expressions_.expression()](ShellState& shell) {
      const Key key = node(shell);
      shell.session.set(key, value(shell));
    };
  }

  Action set_part() {
    const std::string_view name = scanner_.word();
    const bool piece = is_keyword(name, "PIECE");
    if (!piece && !is_keyword(name, "EXTRACT")) scanner_.fail("expected $PIECE or $EXTRACT");
    scanner_.expect('(');
    const Reference node = expressions_.reference();
    if (piece) scanner_.expect(',');
    const Expression delimiter = piece ? expressions_.expression() : constant("");
    const Expression first = expressions_.next_argument(constant("1"));
    const Expression last = expressions_.next_argument(nullptr);
    scanner_.expect(')');
    scanner_.expect('=');
    return [=, value = expressions_.expression()](ShellState& shell) {
      SetPiece set{.key = node(shell), .delimiter = delimiter(shell), .first = position(first(shell))};
      set.last = last ? position(last(shell)) : set.first;
      set.value = value(shell);
      or_throw(
          shell.session.execute(piece ? Update(set) : SetExtract{set.key, set.value, set.first, set.last}));
    };
  }

  Action write_argument() {
    std::string newlines;
    while (scanner_.skip('!')) newlines += '\n';
    return [text = newlines.empty() ? expressions_.expression() : constant(newlines)](ShellState& shell) {
      write(shell, text(shell));
    };
  }

  Action zwrite_argument() {
    return [root = expressions_.reference()](ShellState& shell) { zwrite(shell, root(shell)); };
  }

  template <class Removal>
  Action kill_argument() {
    return [node = expressions_.reference()](ShellState& shell) {
      or_throw(shell.session.execute(Update(Removal{node(shell)})));
    };
  }

  Action merge_argument() {
    const Reference destination = expressions_.reference();
    scanner_.expect('=');
    return [destination, source = expressions_.reference()](ShellState& shell) {
      const Key key = destination(shell);
      shell.session.merge(key, source(shell));
    };
  }

  Action lock_argument() {
    const bool add = scanner_.skip('+');
    const bool remove = !add && scanner_.skip('-');
    const bool list = scanner_.skip('(');
    std::vector<Reference> names;
    do {
      names.push_back(expressions_.lock_name());
    } while (list && scanner_.skip(','));
    if (list) scanner_.expect(')');
    return [=, seconds = scanner_.skip(':') ? expressions_.expression() : nullptr](ShellState& shell) {
      Lock request;
      for (const Reference& name : names) request.names.push_back(name(shell));
      if (seconds)
        request.timeout.emplace(std::llround(std::max(bounded_number(seconds(shell)), 0.0) * 1000));
      if (remove) return shell.session.unlock(request.names);
      if (!add) shell.session.unlock_all();
      lock(shell, request);
    };
  }

  Scanner scanner_;
  ExpressionParser expressions_{scanner_};
};

}  // namespace

void run_line(ShellState& shell, std::string_view line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  try {
    for (const Action& action : LineParser(line).parse()) {
      if (shell.halted) break;
      action(shell);
      flush(shell);
    }
  } catch (const Error&) {
    end_line(shell);
    throw;
  }
  end_line(shell);
}

}  // namespace larch::shell
