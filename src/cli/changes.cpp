// `larch changes`: the feed, as lines of JSON.

#include <absl/strings/escaping.h>
#include <fmt/compile.h>

#include <climits>
#include <iostream>

#include "admin/times.h"
#include "cli/agent_options.h"
#include "client/feed.h"
#include "tree/utf8.h"
#include "tree/zwr.h"

namespace larch::cli {
namespace {

constexpr Duration kProgressPeriod = 1s;
constexpr size_t kValueBytesInALineOfM = 200;  // XECUTE limits its text, and a function's arguments.
// The first lines of M. On Larch the rest would succeed, and the old database would never get them. And the
// changes are results, to which a trigger would add its own. M can count triggers only by listing them.
constexpr std::string_view kGuards =
    R"(if $ztrnlnm("larch_gtm_library")'="" write "larch: nothing was changed, as this M process uses Larch. )"
    R"(Run these lines in the old environment, without larch gtm-env",! zhalt 1)"
    "\n"
    R"(new $etrap set $etrap="use $principal write ""larch: nothing was changed, as the triggers can't be )"
    R"(listed. Every region needs its file: "",$zstatus,! zhalt 1" )"
    R"(set value("io")=$io open "/dev/null" use "/dev/null":length=0 )"
    R"(set $y=0,value=$ztrigger("select"),value=$y close "/dev/null" use value("io") )"
    R"(if value write "larch: nothing was changed, as this database has triggers. Save them with )"
    R"(mupip trigger -select, delete them, run these lines, and then put them back",! zhalt 1)"
    "\n";

struct ChangesArguments : AgentOptions {
  std::vector<std::string> references;
  std::string after;
  bool follow = false;
  bool progress = false;
  bool as_m = false;
};

// JSON's strings hold only text, so other bytes go in an object that can't be taken for it.
void append_bytes(std::string_view bytes, std::string& out) {
  if (!utf8::is_valid(bytes)) {
    out += fmt::format(R"({{"base64":"{}"}})", absl::Base64Escape({bytes.data(), bytes.size()}));
    return;
  }
  out += '"';
  for (const char byte : bytes) {
    if (byte == '"' || byte == '\\') out += '\\';
    if (static_cast<unsigned char>(byte) < ' ' || byte == '\x7f') {
      out += fmt::format("\\u{:04x}", static_cast<int>(byte));
    } else {
      out += byte;
    }
  }
  out += '"';
}

class Printer {
 public:
  void add(const Change& change) {
    if (std::exchange(time_, change.time) != time_ || date_.empty()) date_ = admin::format_time(time_);
    lines_ += fmt::format(
        FMT_COMPILE(
            R"({{"position":"{}","transaction":"{}","last":{},"time":"{}","session":{},"op":"{}","ref":)"),
        text_of(change.position), name_of_transaction(change.position), change.is_last, date_,
        change.session.value, change.verb);
    reference_.clear();
    append_reference(change.key.bytes, reference_, Dialect::utf8_extract);
    append_bytes(reference_, lines_);
    lines_ += R"(,"key":[)";
    append_bytes(change.key.name(), lines_);
    for (const std::string& subscript : change.key.subscripts()) append_bytes(subscript, lines_ += ',');
    lines_ += ']';
    if (change.value) append_bytes(*change.value, lines_ += R"(,"value":)");
    lines_ += "}\n";
  }

  // With $ZCH, which means the same in both of M's character sets.
  void add_as_m(const Change& change) {
    lines_ += std::exchange(first_lines_of_m_, {});
    std::string_view rest = change.value ? *change.value : std::string_view();
    const char* so_far = "";
    const size_t beside_key = change.key.bytes.size() > kMaxKeyBytes / 2 ? 0 : kValueBytesInALineOfM;
    for (; rest.size() > beside_key; rest.remove_prefix(std::min(rest.size(), kValueBytesInALineOfM))) {
      lines_.append("set value=").append(std::exchange(so_far, "value_"));
      append_string(rest.substr(0, kValueBytesInALineOfM), lines_, Dialect::utf8_extract);
      lines_ += '\n';
    }
    append_reference(change.key.bytes, lines_.append(change.verb).append(" "), Dialect::utf8_extract);
    if (change.value) append_string(rest, lines_.append("=").append(so_far), Dialect::utf8_extract);
    lines_ += '\n';
  }

  void add_progress(const std::string& position) {
    if (position.empty() || std::exchange(progress_, position) == position) return;
    lines_ += fmt::format(R"({{"position":"{}","op":"progress"}})", position) + '\n';
  }

  // A pipe takes each such write whole. Else a signal could leave `kill ^PAT` of `kill ^PAT(7)`.
  void flush() {
    for (std::string_view rest = lines_; !rest.empty();) {
      const size_t size = rest.rfind('\n', std::max<size_t>(PIPE_BUF - 1, rest.find('\n'))) + 1;
      if (!(std::cout << rest.substr(0, size) << std::flush))
        throw std::system_error(errno, std::generic_category(), "can't write");
      rest.remove_prefix(size);
    }
    lines_.clear();
  }

 private:
  std::string lines_;
  std::string_view first_lines_of_m_ = kGuards;
  std::chrono::microseconds time_{};
  std::string date_;
  std::string reference_;
  std::string progress_;
};

void print_changes(const ChangesArguments& arguments) {
  Printer printer;
  std::optional<Feed> feed;
  Instant next_report = BootClock::now() + kProgressPeriod;
  bool is_in_trouble = false;
  const auto report = [&] {
    next_report = BootClock::now() + kProgressPeriod;
    if (arguments.progress) printer.add_progress(feed->position());
    const std::string trouble = feed->trouble();
    if (!std::exchange(is_in_trouble, !trouble.empty()) && is_in_trouble && arguments.follow)
      std::cerr << "larch: waiting, as " << trouble << '\n';
  };
  FeedOptions options{.after = arguments.after,
                      .follow = arguments.follow,
                      .agents = arguments.agents(),
                      .give_up_after = duration_of(arguments.timeout_seconds),
                      .on_wait = [&] {
                        if (feed && BootClock::now() >= next_report) report();
                        printer.flush();
                      }};
  std::ranges::transform(arguments.references, std::back_inserter(options.roots), parse_reference);
  for (const Change& change : feed.emplace(std::move(options)))
    arguments.as_m ? printer.add_as_m(change) : printer.add(change);
  if (arguments.progress) printer.add_progress(feed->position());
  printer.flush();
}

const Subcommands kChanges([](CLI::App& larch) {
  const auto arguments = std::make_shared<ChangesArguments>();
  CLI::App& command =
      *larch.add_subcommand("changes", "Print each committed change, in order, as a line of JSON")
           ->group("Data");
  command.add_option("REF", arguments->references,
                     "A subtree, such as '^PAT(7)'. The default is every global");
  // A script that has lost its position must not quietly start from the oldest.
  command
      .add_option("--after", arguments->after,
                  "That of a change or an extract, or `now`; by default the oldest that is kept")
      ->type_name("POSITION")
      ->check([](const std::string& text) { return text.empty() ? "is empty" : ""; });
  command.add_flag("--follow", arguments->follow, "Wait for more, through any outage");
  command.add_flag("--progress", arguments->progress, "Also print the position each second, and at the end");
  command.add_flag("--as-m", arguments->as_m, "Print lines of M that make the changes")
      ->excludes("--progress");
  arguments->add_to(command);
  command.callback([arguments] { print_changes(*arguments); });
});

}  // namespace
}  // namespace larch::cli
