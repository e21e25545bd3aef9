// The subcommands that move a running site in.

#include <iostream>
#include <thread>

#include "base/control_groups.h"
#include "cli/agent_options.h"
#include "cli/archive_options.h"
#include "cli/subcommand.h"
#include "journals/compare.h"
#include "loading/progress.h"

namespace larch::cli {
namespace {

constexpr int kDifferent = 4;
constexpr Duration kBetweenReports = 5s;
constexpr Duration kBetweenLooks = 20ms;
// A site also closes a journal for a moment to begin the next generation.
constexpr Duration kLeastTimeClosed = 2s;
constexpr double kPatienceSeconds = 300;

struct MoveArguments : AgentOptions {
  journals::FollowOptions follow;
  bool to_backup = false;
  std::vector<std::string> extracts;
  extract::Hints hints;
};

void report(const journals::Follower& follower, std::string_view standing) {
  extract::write(std::cout, fmt::format("{} {} updates, {}\n", admin::format_time(admin::wall_time()),
                                        follower.updates(), standing));
}

void follow(const MoveArguments& arguments) {
  if (arguments.follow.since > admin::wall_time()) throw CLI::ValidationError("--since", "is in the future");
  journals::FollowOptions options = arguments.follow;
  options.feed = {.agents = arguments.agents(), .give_up_after = duration_of(arguments.timeout_seconds)};
  journals::Follower follower(arguments.open(), std::move(options));
  if (const std::string names = follower.globals_to_check(); !names.empty())
    fmt::print(stderr, "larch: the end of the move reads all of the globals that are in two files: {}\n",
               names);
  Instant last_open = BootClock::now();
  const bool exits = arguments.follow.to_end || arguments.to_backup;
  for (Instant next_report = last_open;;) {
    const bool is_behind = follower.advance();
    const Instant now = BootClock::now();
    const journals::Region* const unfinished = follower.unfinished();
    const journals::Region* const left = arguments.to_backup ? nullptr : follower.left_behind();
    if (const journals::Region* gone = follower.abandoned(); gone != nullptr && !arguments.to_backup) {
      throw std::runtime_error(
          gone->path() +
          ": the site no longer writes to it. Give the region's current journal, or if "
          "its journaling is off, load the site again, into a new cluster and from a later backup");
    }
    const bool have_ended = !is_behind && unfinished == nullptr && left == nullptr;
    const auto in_use = arguments.follow.to_end && have_ended ? follower.database_in_use() : std::nullopt;
    if (!have_ended || in_use) last_open = now;
    if (exits && now - last_open >= kLeastTimeClosed) break;
    if (now >= next_report) {
      next_report = now + kBetweenReports;
      const auto latest = is_behind ? follower.latest() : std::nullopt;
      std::string standing = fmt::format("{} s behind", latest ? (admin::wall_time() - *latest) / 1s : 0);
      if (exits && !is_behind && unfinished != nullptr)
        standing += ", but " + unfinished->path() + " is open";
      if (in_use) standing += ", but " + *in_use + " is in use, or needs `mupip rundown`";
      if (const auto hidden = follower.unreadable_database())
        standing += ", but " + *hidden + " can't be read, so its journaling may have stopped";
      report(follower, standing);
    }
    if (!is_behind) std::this_thread::sleep_for(kBetweenLooks);
  }
  if (arguments.follow.to_end) follower.end_move();
  report(follower, arguments.to_backup ? "up to the backup" : "and every journal has ended");
}

void compare(const MoveArguments& arguments) {
  std::atomic<uint64_t> nodes = 0;
  arguments.open();  // So that a missing agent shows before the files are read.
  auto of_files = std::async(std::launch::async, [&] {
    return journals::digests_of_files(arguments.extracts, arguments.hints, nodes);
  });
  auto of_cluster = std::async(std::launch::async, [&] {
    return journals::digests_of_cluster([&] { return arguments.open(); }, nodes);
  });
  std::map<std::string, std::array<journals::Digest, 2>> both;
  for (const size_t side : {0, 1}) {
    auto& digests = side == 0 ? of_files : of_cluster;
    for (loading::Progress line("compare"); digests.wait_for(100ms) != std::future_status::ready;)
      line.show(nodes, "reading both");
    for (const auto& [name, digest] : digests.get()) both[name][side] = digest;
  }
  both.erase(std::string(kPositionNode.name()));
  for (const std::string& name : arguments.follow.left_out) both.erase(name);
  journals::Digests may_repeat;
  for (const auto& [name, sides] : both) {
    if (sides[0].runs > 1 && sides[0].nodes > sides[1].nodes && sides[1].nodes > 0)
      may_repeat[name] = sides[0];
  }
  const auto is_file = [](const std::string& path) {
    return path != "-" && std::filesystem::is_regular_file(path);
  };
  if (std::ranges::all_of(arguments.extracts, is_file)) {
    for (const auto& [name, digest] : journals::without_repeats(
             arguments.extracts, arguments.hints, std::exchange(may_repeat, {}), usable_memory() / 4))
      both[name][0] = digest;
  }

  uint64_t same_nodes = 0;
  std::string differences;
  for (const auto& [name, sides] : both) {
    same_nodes += sides[0].nodes;
    if (sides[0] == sides[1]) continue;
    const char* verdict =
        may_repeat.contains(name) ? "differs, or has repeats, which can't be told in a pipe" : "differs";
    differences += fmt::format("^{} {}: {} nodes in the files, and {} in the cluster\n", name, verdict,
                               sides[0].nodes, sides[1].nodes);
  }
  extract::write(std::cout, differences);
  if (!differences.empty()) throw CLI::RuntimeError(kDifferent);
  extract::write(std::cout, fmt::format("the same: {} nodes in {} globals\n", same_nodes, both.size()));
}

void add_moving_in_subcommands(CLI::App& larch) {
  const auto arguments = std::make_shared<MoveArguments>();  // Only one subcommand runs.
  arguments->timeout_seconds = kPatienceSeconds;
  const auto leave_out = [arguments](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const Key global = parse_reference(name.starts_with('^') ? name : '^' + name);
      if (global.depth() > 0) throw CLI::ValidationError("--except", "takes whole globals");
      arguments->follow.left_out.emplace(global.name());
    }
  };
  const auto add = [&](const char* name, const char* description, void (*run)(const MoveArguments&)) {
    CLI::App* command = larch.add_subcommand(name, description)->group("Data");
    arguments->add_to(*command);
    command->add_option_function<std::vector<std::string>>("--except", leave_out, "Globals to leave out")
        ->type_name("NAME,...")
        ->delimiter(',')
        ->allow_extra_args(false);
    return command->callback([arguments, run] { run(*arguments); });
  };

  CLI::App* command = add("gtm-follow", "Apply a running GT.M site's journals", follow);
  command->add_option("JOURNAL", arguments->follow.journals, "Each region's journal file")->required();
  add_time(*command, "--since", "Any time before the loaded backup or extract began", [arguments](auto time) {
    arguments->follow.since = std::chrono::floor<journals::Time>(time);
  })->required();
  command
      ->add_option("--drop-triggers", arguments->follow.dropped_triggers,
                   "The site's triggers, which the move may leave behind")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--to-end", arguments->follow.to_end,
                    "End the move once the site has stopped, and all is applied");
  command->add_flag("--reopen", arguments->follow.reopens,
                    "Go on with a move that has ended, until the cluster is written to");
  command->add_flag("--trust-load", arguments->follow.trusts_load,
                    "Begin though the site's files can't show that the load fits its journals");
  command->add_flag("--trust-shared", arguments->follow.trusts_shared,
                    "End the move without checking the globals that are in two files");
  command->add_flag("--to-backup", arguments->to_backup, "Exit at the end of files that a backup has closed")
      ->excludes("--to-end");

  command =
      add("compare", "Say which globals differ between the cluster and extracts, and then exit 4", compare);
  command->add_option("FILE", arguments->extracts, "An extract, or - for standard input")
      ->required()
      ->check((CLI::ExistingFile | CLI::IsMember({"-"})).description(""));
  add_charset(*command, arguments->hints, "The exporter's character set, if the header doesn't name it");
}

const Subcommands kMovingIn(add_moving_in_subcommands);

}  // namespace
}  // namespace larch::cli
