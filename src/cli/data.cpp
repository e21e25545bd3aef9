// The subcommands that read and write data through an agent.

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "cli/agent_options.h"
#include "cli/without_cluster.h"
#include "journals/loads.h"
#include "loading/dump.h"
#include "loading/load.h"
#include "loading/load_missing.h"
#include "loading/progress.h"
#include "net/descriptor.h"
#include "shell/expression.h"
#include "shell/shell.h"
#include "tree/number.h"

namespace larch::cli {
namespace {

constexpr int kOutcomeUnknown = 3;

struct DataArguments : AgentOptions {
  std::string reference;
  std::string source;
  std::optional<std::string> value;
  std::vector<std::string> list;
  bool reverse = false;
  bool raw = false;
  bool from_stdin = false;
  bool value_only = false;
  bool gentle = false;
  bool missing_only = false;
  bool overwrite = false;
  extract::Hints hints;
  WithoutCluster load_to;
  WithoutCluster extract_from;

  Key key() const { return parse_reference(reference); }
  auto patience() const { return std::chrono::ceil<std::chrono::milliseconds>(duration_of(timeout_seconds)); }

  // Checks the request first, so that a mistake is reported even with no cluster to ask.
  template <class Request>
  Session open_for(const Request& request) const {
    check(request);
    return open();
  }
  Result execute(Command command) const { return or_throw(open_for(command).execute(command)); }
};

void print(std::string_view text, bool newline = true) {
  if (!(std::cout << text << (newline ? "\n" : "") << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "can't write the result");
  }
}

void get(const DataArguments& arguments) {
  const Key key = arguments.key();
  Session session = arguments.open_for(Get{key});
  print(arguments.value ? session.get(key).value_or(*arguments.value) : shell::value_of(session, key),
        !arguments.raw);
}

void set(const DataArguments& arguments) {
  Set set{arguments.key(), arguments.value.value_or("")};
  if (arguments.from_stdin) {
    set.value.resize(kMaxValueBytes + 1);
    set.value.resize(std::fread(set.value.data(), 1, set.value.size(), stdin));
    if (std::ferror(stdin) != 0)
      throw std::system_error(errno, std::generic_category(), "can't read the value");
    if (set.value.size() > kMaxValueBytes) {
      throw Error(Status::limit, fmt::format("the value is over the limit of {} bytes", kMaxValueBytes));
    }
  } else if (!arguments.value) {
    throw CLI::RequiredError("VALUE or --stdin");
  }
  arguments.execute(Update(std::move(set)));
}

void kill(const DataArguments& arguments) {
  arguments.execute(arguments.value_only ? Update(Zkill{arguments.key()}) : Kill{arguments.key()});
}

void increment(const DataArguments& arguments) {
  // M would read "ten" as 0 and "1,000" as 1. On a command line that is a mistake.
  const std::string by = arguments.value.value_or("1");
  std::string_view rest = by;
  Number::take_leading_digits(rest);
  if (!rest.empty() || std::none_of(by.begin(), by.end(), is_digit)) {
    throw CLI::ValidationError("BY", "not a number");
  }
  const std::string sum = arguments.execute(Update(Increment{arguments.key(), by})).value.value_or("");
  try {
    print(sum);
  } catch (const std::system_error& error) {
    // A script may repeat what ended with the code of a plain failure.
    throw Error(Status::outcome_unknown,
                fmt::format("the increment applied, and the sum is {}, but {}", sum, error.what()));
  }
}

void data(const DataArguments& arguments) {
  const Key key = arguments.key();
  print(std::to_string(arguments.open_for(Data{key}).data(key)));
}

void order(const DataArguments& arguments) {
  const Key key = arguments.reference.empty() ? Key() : arguments.key();
  Session session = arguments.open_for(Order{key});
  print(shell::order_text(session, key, arguments.reverse));
}

void query(const DataArguments& arguments) {
  const Key key = arguments.key();
  Session session = arguments.open_for(Query{key});
  print(shell::query_text(session, key, arguments.reverse));
}

void merge(const DataArguments& arguments) {
  arguments.execute(Merge{arguments.key(), parse_reference(arguments.source)});
}

std::string load_missing(Session& session, extract::Parser& parser, const DataArguments& arguments) {
  const Timeout for_lock = arguments.missing_only ? Timeout(arguments.patience()) : std::nullopt;
  const loading::Refilled counts =
      loading::load_missing(session, parser, for_lock, [](const Set& node, const std::string& kept) {
        print(fmt::format("conflict: {} keeps {}, and the file has {}", format_reference(node.key),
                          format_literal(kept), format_literal(node.value)));
      });
  if (!arguments.missing_only && counts.conflicts == 0)
    return fmt::format("loaded {} nodes", counts.stored + counts.same);
  std::string outcome =
      fmt::format("stored {} nodes; {} were there already, and {} conflicts kept their values", counts.stored,
                  counts.same, counts.conflicts);
  if (arguments.missing_only) return outcome;
  throw Error(Status::invalid,
              outcome + ", as the file is from a backup and they may be newer. --overwrite replaces them");
}

bool is_from_backup(extract::Parser& parser) {
  try {
    return parser.is_from_backup();
  } catch (const std::runtime_error& error) {
    throw loading::bad_line(parser, error, /*loaded=*/0);
  }
}

// Returns what to tell the user.
std::string load_file(Session& session, const std::string& path, const DataArguments& arguments) {
  const auto pace = arguments.gentle ? loading::Pace::gentle : loading::Pace::fast;
  const net::Descriptor file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) throw std::system_error(errno, std::generic_category(), path);
  extract::Parser parser(extract::source_of(file.get()), arguments.hints);
  loading::Progress progress(path);
  try {
    const auto show = [&](uint64_t nodes) { progress.show(nodes); };
    std::string outcome = arguments.missing_only || (!arguments.overwrite && is_from_backup(parser))
                              ? load_missing(session, parser, arguments)
                              : fmt::format("loaded {} nodes", loading::load(session, parser, pace, show));
    extract::warn_of_disorder(path, parser.place().disordered);
    return outcome;
  } catch (const Error& error) {
    throw Error(error.status(),
                fmt::format("{}: {}{}", path, error.what(),
                            &path == &arguments.list.back() ? "" : " (The files after it were not read.)"));
  }
}

void load(const DataArguments& arguments) {
  if (arguments.load_to(arguments.list, arguments.hints)) return;
  Session session = arguments.open();
  journals::admit_load(session, arguments.patience(), [&] {
    for (const std::string& path : arguments.list)
      print(fmt::format("{}: {}", path, load_file(session, path, arguments)));
  });
}

void extract(const DataArguments& arguments) {
  if (arguments.extract_from(arguments.list, arguments.hints)) return;
  std::vector<Key> roots;
  std::transform(arguments.list.begin(), arguments.list.end(), std::back_inserter(roots), parse_reference);
  Session session = arguments.open();
  loading::Progress progress("extract");
  const bool on_screen = isatty(STDOUT_FILENO) != 0;
  const Dialect dialect = arguments.hints.dialect.value_or(Dialect::extract);
  loading::dump(session, std::move(roots), dialect, [&](uint64_t nodes) {
    if (!on_screen) progress.show(nodes);
  });
}

void shell(const DataArguments& arguments) { shell::run_shell(arguments.open()); }

// M writes -0.5 as -.5, which CLI11 takes for an unknown option.
void take_negative_fraction(const CLI::App& command, DataArguments& arguments) {
  std::vector<std::string> extras = command.remaining();
  std::erase(extras, "--");
  if (extras.empty()) return;
  if (extras.size() > 1 || arguments.value || !extras.front().starts_with("-."))
    throw CLI::ExtrasError(extras);
  arguments.value = extras.front();
}

void add_data_subcommands(CLI::App& larch) {
  const auto arguments = std::make_shared<DataArguments>();  // Only one subcommand runs.
  const auto add = [&](const char* name, const char* description, void (*run)(const DataArguments&)) {
    CLI::App* command = larch.add_subcommand(name, description)->group("Data");
    arguments->add_to(*command);
    return command->callback([command, arguments, run] {
      take_negative_fraction(*command, *arguments);
      try {
        run(*arguments);
      } catch (const Error& error) {
        if (error.status() != Status::outcome_unknown) throw;
        std::cerr << "larch: " << error.what() << '\n';
        throw CLI::RuntimeError(kOutcomeUnknown);
      }
    });
  };
  const auto add_on_node = [&](const char* name, const char* description, void (*run)(const DataArguments&)) {
    CLI::App* command = add(name, description, run);
    command->add_option("REF", arguments->reference, "A reference, such as '^PAT(7,\"name\")'")->required();
    return command;
  };

  CLI::App* command = add_on_node("get", "Print a node's value, or fail if it has none", get);
  command->add_option("--default", arguments->value, "Print this if the node has no value");
  command->add_flag("--raw", arguments->raw, "Print no newline after the value");

  command = add_on_node("set", "Set a node's value", set)->allow_extras();
  CLI::Option* value = command->add_option("VALUE", arguments->value, "Stored as it is, with no quoting");
  command->add_flag("--stdin", arguments->from_stdin, "Take the value from standard input")->excludes(value);

  add_on_node("kill", "Remove a node and its subtree", kill)
      ->add_flag("--value-only", arguments->value_only, "Keep the descendants, as ZKILL does");
  add_on_node("incr", "Add to a node and print the sum", increment)
      ->allow_extras()
      ->add_option("BY", arguments->value, "The amount; 1 by default");
  add_on_node("data", "Print 1 if a node has a value, plus 10 if it has descendants", data);
  add_on_node("order", "Print the next sibling's subscript, or an empty line at the end", order)
      ->add_flag("--reverse", arguments->reverse, "Go backwards");
  add_on_node("query", "Print the next reference with a value, or an empty line at the end", query)
      ->add_flag("--reverse", arguments->reverse, "Go backwards");

  command = add("merge", "Copy a subtree over another, atomically", merge);
  command->add_option("DESTINATION", arguments->reference)->required();
  command->add_option("SOURCE", arguments->source)->required();

  command = add("load", "Load ZWR or GO extracts", load);
  command->add_flag("--missing-only", arguments->missing_only,
                    "Under a lock, store only the nodes that have no value, and list the conflicts");
  command->add_flag("--overwrite", arguments->overwrite, "Replace values even if the file is from a backup")
      ->excludes("--missing-only");
  command->add_flag("--gentle", arguments->gentle, "Go slower, to delay other sessions' writes less");
  add_charset(*command, arguments->hints, "The exporter's character set, if the header doesn't name it");
  command->add_flag("--no-header", arguments->hints.no_header,
                    "The first line is a node, whatever follows it");
  command->add_option("FILE", arguments->list, "An extract, or - for standard input")
      ->required()
      ->check((CLI::ExistingFile | CLI::IsMember({"-"})).description(""));
  arguments->load_to = add_load_to(*command);
  command = add("extract", "Write a ZWR extract of one instant to standard output", extract);
  add_charset(*command, arguments->hints,
              "The character set of the M system that will load it; M by default");
  command->add_option("REF", arguments->list, "A subtree, such as '^PAT(7)'. The default is every global");
  arguments->extract_from = add_extract_from(*command);
  add("shell", "Run M-style commands: set, write, zwrite, kill, merge and lock", shell);
}

const Subcommands kData(add_data_subcommands);

}  // namespace
}  // namespace larch::cli
