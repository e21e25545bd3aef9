#include "migration/check.h"

#include <algorithm>
#include <array>
#include <set>
#include <span>
#include <tuple>

#include "migration/m_line.h"
#include "tree/zwr.h"

namespace larch::migration {
namespace {

using Kind = Token::Kind;

constexpr std::array kAdvice = std::to_array<Advice>({
    {"trigger", "Triggers never fire on Larch. Make their updates in the code that sets the node."},
    {"other-database",
     "Larch holds one database, and refuses a directory that names another. A directory of local files still "
     "works."},
    {"database-tool",
     "This asks about a database file or its locks, and Larch's regions have no file. Use `larch status`, "
     "`larch locks`, `larch extract` or `larch backup`."},
    {"process-id",
     "$JOB is unique in the cluster, and this program doesn't take it for a process id. Give it "
     "$&larch.pid(job)."},
    {"empty-subscript", "Larch refuses an empty subscript, as GT.M does by default."},
    {"collation",
     "Larch has only M's own collation, so $ORDER would change. Keep such a global in a local file."},
});
static_assert(kAdvice.size() == static_cast<size_t>(Concern::collation) + 1);

struct Keyword {
  std::string_view name;
  size_t least;  // Letters in its shortest form.
  Concern concern;
};

constexpr std::array kCommands = std::to_array<Keyword>({
    {"ZTRIGGER", 3, Concern::trigger},
});
constexpr std::array kSpecials = std::to_array<Keyword>({
    {"$ZTRIGGER", 5, Concern::trigger},
    {"$ZTRIGGEROP", 10, Concern::trigger},
    {"$ZTVALUE", 5, Concern::trigger},
    {"$ZTOLDVAL", 5, Concern::trigger},
    {"$ZTWORMHOLE", 5, Concern::trigger},
});
constexpr std::array kFileKeywords = std::to_array<std::string_view>(
    {"DBFLUSH", "DBSYNC", "EPOCH", "FLUSH", "FREEBLOCKS", "GVFILE", "GVSTAT", "GVSTATS", "JNLACTIVE",
     "JNLFILE", "JNLFLUSH", "JNLWAIT", "POOLLIMIT", "PROBECRIT", "TOTALBLOCKS", "YDIRTREE"});
constexpr std::array kFileRoutines =
    std::to_array<std::string_view>({"%DUMPFHEAD", "%FREECNT", "%GBLDEF", "%PEEKBYNAME", "%YGBLSTAT"});
constexpr std::array kFileTools = std::to_array<std::string_view>({"MUPIP", "DSE", "LKE"});
constexpr std::array kProcessTools = std::to_array<std::string_view>({"PS", "LSOF", "RENICE"});
constexpr int kDeepestCodeInStrings = 4;

bool is_special(const Token& token, std::string_view keyword, size_t least) {
  return token.kind == Kind::special && abbreviates(token.text, keyword, least);
}

bool is_lone(const Tokens& tokens, Kind kind) { return tokens.size() == 1 && tokens.front().kind == kind; }

// Which of the programs the text runs, as in "$gtm_dist/mupip integ ". Empty if none.
template <class Programs>
std::string_view program_named_in(std::string_view text, const Programs& programs) {
  for (const std::string_view program : programs) {
    std::string name(program);
    for (char& letter : name) letter = static_cast<char>(letter - 'A' + 'a');
    for (size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
      const size_t end = at + name.size();
      const bool starts =
          at == 0 || text[at - 1] == '/' || (at > 1 && text[at - 1] == ' ' && text[at - 2] == '|');
      if (starts && (end == text.size() ? at > 0 : text[end] == ' ')) return program;
    }
  }
  return {};
}

class LineChecker {
 public:
  LineChecker(size_t line, std::vector<Finding>& findings) : line_(line), findings_(findings) {}

  void check(const std::vector<Command>& commands) {
    for (const Command& command : commands) {
      check_word(command);
      check_expression(command.condition, Role::value);
      const bool locks = abbreviates(command.word, "LOCK", 1) || abbreviates(command.word, "ZALLOCATE", 2);
      const bool calls = abbreviates(command.word, "DO", 1) || abbreviates(command.word, "JOB", 1);
      const Role other = calls ? Role::routine : Role::value;
      for (const Tokens& argument : command.arguments) {
        if (argument.empty()) continue;
        check_expression(argument, locks ? Role::lock : other);
        check_argument(command.word, argument);
      }
    }
  }

 private:
  enum class Role { value, lock, routine };  // What an expression begins with.

  void note(size_t column, Concern concern, std::string_view what) {
    findings_.push_back({line_, string_column_ != 0 ? string_column_ : column, concern, std::string(what)});
  }

  void check_word(const Command& command) {
    for (const Keyword& keyword : kCommands) {
      // GT.M takes no abbreviation of these but the shortest.
      if (command.word == keyword.name || command.word == keyword.name.substr(0, keyword.least))
        note(command.column, keyword.concern, keyword.name);
    }
  }

  void check_argument(std::string_view word, const Tokens& argument) {
    const Token& first = argument.front();
    if (abbreviates(word, "XECUTE", 1)) {
      check_code_from(argument, 0);
    } else if (abbreviates(word, "ZBREAK", 2) || abbreviates(word, "ZSTEP", 3)) {
      const auto colon = std::ranges::find_if(
          argument, [](const Token& token) { return token.depth == 0 && token.is(':'); });
      check_code_from(argument, colon - argument.begin() + 1);
    } else if (abbreviates(word, "SET", 1)) {
      check_assignment(argument);
    } else if (abbreviates(word, "OPEN", 1) || abbreviates(word, "USE", 1) || abbreviates(word, "CLOSE", 1)) {
      check_device_parameters(argument);
    } else if (abbreviates(word, "VIEW", 1)) {
      check_view_keyword(first, "VIEW");
    }
  }

  // Several targets are in parentheses.
  void check_assignment(const Tokens& argument) {
    const size_t depth = argument.front().is('(') ? 1 : 0;
    const auto value =
        std::ranges::find_if(argument, [](const Token& token) { return token.depth == 0 && token.is('='); });
    bool is_trap = false;
    bool is_timed = false;
    for (const Token& target : std::span(argument.begin(), value)) {
      if (target.depth != depth) continue;
      if (is_special(target, "$ZGBLDIR", 3)) note(target.column, Concern::other_database, "SET $ZGBLDIR");
      is_trap |= is_special(target, "$ETRAP", 3) || is_special(target, "$ZTRAP", 3) ||
                 is_special(target, "$ZINTERRUPT", 5) || is_special(target, "$ZSTEP", 5) ||
                 is_special(target, "$ZTEXIT", 4);
      is_timed |= is_special(target, "$ZTIMEOUT", 5);
    }
    for (Token token : std::span(value, argument.end())) {
      // The code follows a number of seconds and a colon.
      const size_t colon = token.text.find_first_not_of("0123456789.+-E ");
      if (is_timed && colon != std::string::npos && token.text[colon] == ':') token.text.erase(0, colon + 1);
      if (is_trap || is_timed) check_code_in(token);
    }
  }

  // In an expression whose value is code. A string after `_` may begin in the middle of a command, and one in
  // a subscript or in most functions is no code at all.
  void check_code_from(const Tokens& tokens, size_t start) {
    std::vector<bool> yields{true};  // For each open parenthesis, whether what is in it may be the value.
    for (size_t at = start; at < tokens.size(); ++at) {
      const Token& token = tokens[at];
      const Token* const before = at > start ? &tokens[at - 1] : nullptr;
      const bool begins = before == nullptr || before->is('(') || before->is(':') || before->is(',');
      if (yields.back() && begins && (is_special(token, "$PIECE", 2) || is_special(token, "$ZPIECE", 4)))
        check_pieces(arguments_after(tokens, at));
      if (token.is('(')) {
        yields.push_back(yields.back() &&
                         (before == nullptr || before->kind == Kind::symbol ||
                          is_special(*before, "$SELECT", 2) || is_special(*before, "$GET", 2)));
      } else if (token.is(')') && yields.size() > 1) {
        yields.pop_back();
      } else if (yields.back() && (begins || token.text.starts_with(' '))) {
        check_code_in(token);
      }
    }
  }

  // Any piece of a string may be the code.
  void check_pieces(const std::vector<Tokens>& arguments) {
    if (arguments.size() < 2 || !is_lone(arguments[0], Kind::string)) return;
    const std::string& list = arguments[0].front().text;
    const std::string delimiter = is_lone(arguments[1], Kind::string) ? arguments[1].front().text : "";
    Token piece = arguments[0].front();
    for (size_t start = 0, end = 0; end != std::string::npos; start = end + delimiter.size()) {
      end = delimiter.empty() ? std::string::npos : list.find(delimiter, start);
      piece.text = list.substr(start, end - start);
      check_code_in(piece);
    }
  }

  void check_device_parameters(const Tokens& argument) {
    bool is_trap = false;
    for (size_t at = 1; at + 1 < argument.size(); ++at) {
      const Token& token = argument[at];
      if (token.is(':')) is_trap = false;
      if (token.kind == Kind::name && argument[at + 1].is('='))
        is_trap |= abbreviates(upper_case(token.text), "EXCEPTION", 3);
      if (is_trap) check_code_in(argument[at + 1]);
    }
  }

  void check_code_in(const Token& token) {
    if (token.kind != Kind::string || strings_entered_ == kDeepestCodeInStrings) return;
    LineChecker inner = *this;
    ++inner.strings_entered_;
    if (string_column_ == 0) inner.string_column_ = token.column;
    inner.check(commands_of_code(token.text));
  }

  void check_view_keyword(const Token& token, std::string_view how) {
    const std::string keyword = upper_case(token.text);
    if (token.kind == Kind::string && std::ranges::count(kFileKeywords, keyword) > 0)
      note(token.column, Concern::database_tool, std::string(how) + " " + keyword);
  }

  void check_expression(const Tokens& tokens, Role role) {
    for (size_t at = 0; at < tokens.size(); ++at) {
      const Token& token = tokens[at];
      if (token.kind == Kind::extended) note(token.column, Concern::other_database, "an extended reference");
      if (token.kind == Kind::special) check_special(tokens, at);
      if (token.kind == Kind::string) check_string(token, at + 1 < tokens.size() && tokens[at + 1].is('_'));
      if (token.kind == Kind::global || token.kind == Kind::name) check_routine_name(token);
      const bool is_routine = role == Role::routine && at == 0;
      if (token.kind == Kind::global && !is_routine) check_subscripts(tokens, at, role == Role::lock);
    }
  }

  void check_special(const Tokens& tokens, size_t at) {
    const Token& token = tokens[at];
    const auto* const keyword = std::ranges::find_if(
        kSpecials, [&](const Keyword& each) { return is_special(token, each.name, each.least); });
    if (keyword != kSpecials.end()) note(token.column, keyword->concern, keyword->name);
    if (is_special(token, "$VIEW", 2) && at + 2 < tokens.size()) check_view_keyword(tokens[at + 2], "$VIEW");
  }

  void check_string(const Token& token, bool is_continued) {
    if (token.text.starts_with("^|\"") || token.text.starts_with("^[\""))
      note(token.column, Concern::other_database, "an extended reference in a string");
    const std::string_view tool = program_named_in(token.text, kFileTools);
    const bool signals = token.text.ends_with(" stop ") || token.text.ends_with(" intrpt ");
    if (!tool.empty() && !signals) note(token.column, Concern::database_tool, tool);
    if (is_continued && !program_named_in(token.text, kProcessTools).empty())
      note(token.column, Concern::process_id, "a process id for the operating system");
  }

  void check_routine_name(const Token& token) {
    if (std::ranges::count(kFileRoutines, token.text) > 0)
      note(token.column, Concern::database_tool, token.text);
  }

  void check_subscripts(const Tokens& tokens, size_t at, bool names_locks) {
    const std::vector<Tokens> subscripts = arguments_after(tokens, at);
    const std::string name = "^" + tokens[at].text;
    const auto follows = [&](std::string_view function, size_t least) {
      return at >= 2 && tokens[at - 1].is('(') && is_special(tokens[at - 2], function, least);
    };
    const bool walks = follows("$ORDER", 2) || follows("$QUERY", 2) || follows("$ZPREVIOUS", 3);
    const bool only_named = names_locks || follows("$NAME", 2);
    for (const Tokens& subscript : subscripts) {
      const bool may_be_empty = only_named || (walks && &subscript == &subscripts.back());
      if (is_lone(subscript, Kind::string) && subscript.front().text.empty() && !may_be_empty)
        note(subscript.front().column, Concern::empty_subscript, name);
    }
  }

  size_t line_;
  std::vector<Finding>& findings_;
  int strings_entered_ = 0;
  size_t string_column_ = 0;  // Of the outermost string whose code is being checked.
};

}  // namespace

const Advice& advice_on(Concern concern) { return kAdvice.at(static_cast<size_t>(concern)); }

std::vector<Finding> check_routine(std::string_view source) {
  std::vector<Finding> findings;
  for (size_t number = 1; !source.empty(); ++number) {
    std::string_view line = source.substr(0, source.find('\n'));
    source.remove_prefix(std::min(line.size() + 1, source.size()));
    if (line.ends_with('\r')) line.remove_suffix(1);
    LineChecker(number, findings).check(commands_of_line(line));
  }
  const auto place = [](const Finding& each) {
    return std::tie(each.line, each.column, each.concern, each.what);
  };
  std::ranges::sort(findings, {}, place);
  const auto same = [&](const Finding& one, const Finding& other) { return place(one) == place(other); };
  findings.erase(std::unique(findings.begin(), findings.end(), same), findings.end());
  return findings;
}

}  // namespace larch::migration
