#include "bench/commands.h"

#include <fmt/core.h>

#include <fstream>

#include "bench/clinic/clinic.h"
#include "bench/micro.h"
#include "bench/trip.h"

namespace larch::bench {
namespace {

constexpr double kLongestSeconds = 86400;
constexpr int64_t kMostPatients = 100'000'000;

struct Choices {
  std::string phase = "all";
  std::string part = "0/1";
  std::string json;  // A path, or "-".
  TargetMaker make_target;

  bool includes(std::string_view step) const { return phase == "all" || phase == step; }
};

CLI::Option* add_json_option(CLI::App& command, Choices& choices) {
  return command
      .add_option("--json", choices.json,
                  "Write the result as JSON to this file; without one, print it instead")
      ->expected(0, 1)
      ->default_str("-");
}

void add_run_options(CLI::App& command, Choices& choices, RunOptions& run,
                     const std::vector<std::string>& phases) {
  command.option_defaults()->always_capture_default();
  command.add_option("--phase", choices.phase, "One step alone")->check(CLI::IsMember(phases));
  command.add_option("--sessions", run.sessions, "Sessions, over all parts")->check(CLI::Range(1, 1'000'000));
  command.add_option("--seconds", run.seconds, "How long to measure")
      ->check(CLI::Range(0.01, kLongestSeconds));
  command.add_option("--warm-up", run.warm_up, "Seconds of load before that")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--seed", run.seed, "Of the data")->check(CLI::Range(0, INT32_MAX));
  command.add_option("--threads", run.threads, "0 chooses by the load")->check(CLI::Range(0, 1024));
  command
      .add_option("--connections", run.connections,
                  "Clients, each with its own cache; 0 for one to each agent")
      ->check(CLI::Range(0, 100'000));
  command.add_option("--part", choices.part, "I/N: this process is part I, from 0, of N");
  command.add_option("--start-at", run.start_at, "The Unix time at which every part starts")
      ->check(CLI::Range(0.0, 4e9));
  command.add_option("--trip", run.trip_servers, "Two trip servers, to give waits in trips too")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->expected(2);
  add_json_option(command, choices);
}

void settle_part(const Choices& choices, RunOptions& run) {
  const size_t slash = choices.part.find('/');
  Part& part = run.part;
  if (slash == std::string::npos || !CLI::detail::lexical_cast(choices.part.substr(0, slash), part.number) ||
      !CLI::detail::lexical_cast(choices.part.substr(slash + 1), part.count) || part.number < 0 ||
      part.number >= part.count) {
    throw CLI::ValidationError("--part", "must be I/N, with I from 0 to N-1");
  }
  if (part.count == 1) return;
  if (choices.phase != "load" && choices.phase != "run")
    throw CLI::ValidationError("--part", "needs --phase load or --phase run");
  if (choices.phase == "run" && run.start_at == 0) throw CLI::ValidationError("--part", "needs --start-at");
  if (choices.phase == "run" && run.sessions < part.count)
    throw CLI::ValidationError("--sessions", "must be at least one a part");
}

// Called before a run too, so that a bad path doesn't waste it.
void write_result(const Choices& choices, const std::string& text) {
  if (choices.json.empty() || choices.json == "-") return;
  if (!(std::ofstream(choices.json) << text << std::flush)) {
    throw std::runtime_error(fmt::format("can't write {}", choices.json));
  }
}

void publish(const Report& report, const Choices& choices) {
  fmt::print("{}", choices.json == "-" ? to_json(report) : to_text(report));
  write_result(choices, to_json(report));
  if (!report.passed()) throw CLI::RuntimeError(1);
}

void timed_load(const std::function<uint64_t()>& load) {
  const Instant began = BootClock::now();
  const uint64_t nodes = load();
  fmt::print(stderr, "loaded {} nodes in {:.1f} s\n", nodes, seconds_in(BootClock::now() - began));
}

void clinic_command(const Choices& choices, ClinicOptions& options) {
  settle_part(choices, options.run);
  const auto target = choices.make_target();
  if (!target->has_whole_tree() && (options.style == Style::pipelined || choices.phase == "check")) {
    throw std::runtime_error("this system's driver has no pages, which that style or phase needs");
  }
  write_result(choices, "");
  if (choices.phase == "clear") clear_clinic(*target);
  if (choices.includes("load")) timed_load([&] { return load_clinic(*target, options); });
  if (!choices.includes("run") && !choices.includes("check")) return;
  Report report;
  if (choices.includes("run")) {
    fmt::print(stderr, "running\n");
    report = run_clinic(*target, options);
  }
  if (choices.includes("check") && target->has_whole_tree())
    check_clinic(*target, report, options.allow_lost_sessions);
  publish(report, choices);
}

void micro_command(const Choices& choices, MicroOptions& options) {
  settle_part(choices, options.run);
  const auto target = choices.make_target();
  write_result(choices, "");
  if (choices.phase == "clear") clear_micro(*target);
  if (choices.includes("load")) timed_load([&] { return load_micro(*target, options); });
  if (choices.includes("run")) publish(run_micro(*target, options), choices);
}

Report read_report(const std::string& path) {
  std::ifstream file(path);
  try {
    return report_from_json({std::istreambuf_iterator<char>(file), {}});
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} isn't a benchmark's result: {}", path, error.what()));
  }
}

struct MergeOptions {
  std::vector<std::string> files;
  bool skip_check = false;
  bool allow_lost_sessions = false;
};

void merge_command(const Choices& choices, const MergeOptions& options) {
  Report report = read_report(options.files.front());
  for (size_t file = 1; file < options.files.size(); ++file) report.merge(read_report(options.files[file]));
  const int64_t missing = leading_number(report.settings["parts"]) - std::ssize(report.parts);
  if (missing > 0) {
    const std::string what = fmt::format("the results of {} parts are missing", missing);
    if (options.allow_lost_sessions) {
      fmt::print(stderr, "{}\n", what);
    } else {
      report.fail(what);
    }
  }
  if (report.workload == "clinic" && !options.skip_check) {
    check_clinic(*choices.make_target(), report, options.allow_lost_sessions);
  }
  publish(report, choices);
}

void add_lost_sessions_flag(CLI::App& command, bool& allow) {
  command.add_flag("--allow-lost-sessions", allow,
                   "Clients may be cut off or killed, and leave their saves half done");
}

void add_mix_options(CLI::App& command, ClinicMix& mix) {
  CLI::Option* drawn = command.add_option_function<uint64_t>(
      "--mix", [&mix](uint64_t seed) { mix = ClinicMix::drawn_from(seed); },
      "Draw the next eight settings from this seed");
  for (CLI::Option* setting :
       {command
            .add_option("--record-depth", mix.layout.depth,
                        "To load: which subscript is the patient's number")
            ->check(CLI::Range(1, 3)),
        command.add_flag("--indexed", mix.layout.indexed,
                         "To load: each action looks its patient up by name"),
        command.add_option("--dictionary-edits", mix.dictionary_edits, "A second")
            ->check(CLI::Range(0.01, 50.0)),
        command.add_flag("--hot-edits", mix.hot_edits, "Edit the definitions that are read most"),
        command.add_flag("--tangled-saves", mix.tangled_saves,
                         "Saves kill, read between writes, and take nested and repeated locks"),
        command.add_flag("--header-saves", mix.header_saves,
                         "Every save adds to a file under its header's lock"),
        command.add_flag("--audited-views", mix.audited_views, "Every view writes a row"),
        command.add_flag("--bursts", mix.bursts,
                         "Four times the rate for 250 ms in every 2 s, at the same mean")}) {
    setting->excludes(drawn);
  }
}

void add_deferring_flags(CLI::App& command, Deferral& deferring) {
  command.add_flag_callback(
      "--defer-writes", [&deferring] { deferring = Deferral::yes; },
      "Await writes with no result only at the end of each action");
}

void add_trip_server(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("trip-server", "Answer the probes of --trip, until interrupted");
  const auto words = std::make_shared<std::array<std::string, 2>>();
  auto& [address, folder] = *words;
  command.add_option("--listen", address, "It admits anyone")->type_name("HOST:PORT")->required();
  command.add_option("--dir", folder, "A folder on the server's disk, for a scratch file of 4 MiB")
      ->required();
  command.callback([words] { serve_trips(words->front(), words->back()); });
}

void add_clinic(CLI::App& command, const std::shared_ptr<Choices>& choices) {
  const auto options = std::make_shared<ClinicOptions>();
  add_run_options(command, *choices, options->run, {"all", "load", "run", "check", "clear"});
  command.add_option("--rate", options->rate, "Requests/s over all parts, counted as in the serial style")
      ->check(CLI::Range(1.0, 1e9));
  command.add_option("--think", options->think, "Mean seconds between an open and its save")
      ->check(CLI::Range(0.0, 600.0));
  command.add_option("--edit-share", options->edit_share, "Of actions; the rest are views")
      ->check(CLI::Range(0.001, 1.0));
  command
      .add_option_function<std::string>(
          "--style",
          [options](const std::string& name) {
            options->style = name == "serial" ? Style::serial : Style::pipelined;
          },
          "One call at a time, or pages and atomic groups")
      ->check(CLI::IsMember({"serial", "pipelined"}))
      ->default_str("serial");
  command
      .add_option("--patients", options->patients,
                  "To load; 0 for so many that 3% of opens meet another editor")
      ->check(CLI::Range(int64_t{0}, kMostPatients));
  command
      .add_option("--progress", options->progress,
                  "Every so many seconds, each thread prints their figures as a line of JSON; 0 for never")
      ->check(CLI::Range(0.0, 86400.0));
  add_mix_options(command, options->mix);
  add_deferring_flags(command, options->run.deferring);
  add_lost_sessions_flag(command, options->allow_lost_sessions);
  command.callback([choices, options] { clinic_command(*choices, *options); });
}

void add_micro(CLI::App& command, const std::shared_ptr<Choices>& choices, Micro kind, int64_t sessions) {
  const auto options = std::make_shared<MicroOptions>();
  options->kind = kind;
  options->run.sessions = sessions;
  add_run_options(command, *choices, options->run, {"all", "load", "run", "clear"});
  command.add_option("--patients", options->patients, "Of 100 values each")
      ->check(CLI::Range(int64_t{1}, kMostPatients));
  if (kind == Micro::lock || kind == Micro::add) add_deferring_flags(command, options->run.deferring);
  command.callback([choices, options] { micro_command(*choices, *options); });
}

void add_merge(CLI::App& command, const std::shared_ptr<Choices>& choices) {
  const auto options = std::make_shared<MergeOptions>();
  command.add_option("results", options->files, "Each part's JSON")->required()->check(CLI::ExistingFile);
  command.add_flag("--no-check", options->skip_check, "Only add up the figures, which needs no database");
  add_lost_sessions_flag(command, options->allow_lost_sessions);
  add_json_option(command, *choices);
  command.callback([choices, options] { merge_command(*choices, *options); });
}

}  // namespace

void add_commands(CLI::App& parent, const std::function<TargetMaker(CLI::App&)>& add_target_options) {
  const auto add = [&](std::string_view name, const std::string& description, auto fill, auto... arguments) {
    CLI::App& command = *parent.add_subcommand(std::string(name), description);
    const auto choices = std::make_shared<Choices>();
    choices->make_target = add_target_options(command);
    fill(command, choices, arguments...);
  };
  add("clinic",
      "Views and edits of charts, open loop. Replaces ^ZBPAT, ^ZBDD, ^ZBOR, ^ZBQ, ^ZBFILE, ^ZBAUDIT and "
      "^ZBCLINIC",
      add_clinic);
  add("mix", "Gets, orders, sets and increments on hot patients. Replaces ^ZBMIX", add_micro, Micro::mix,
      256);
  add("get", "Gets alone. Replaces ^ZBMIX", add_micro, Micro::get, 1);
  add("set", "Durable sets alone. Replaces ^ZBMIX", add_micro, Micro::set, 1);
  add("lock", "Hand-overs of one lock, with a get and a set inside. Replaces ^ZBMIX", add_micro, Micro::lock,
      8);
  add("add", "Adds to one file as FileMan does: three reads and two sets under a lock. Replaces ^ZBMIX",
      add_micro, Micro::add, 8);
  add("writes", "A lock, set, group, increment, kill and unlock in turn, with no contention. Replaces ^ZBMIX",
      add_micro, Micro::writes, 1);
  add_trip_server(parent);
  add("merge", "Add up the results of a run's parts, and check the database against them", add_merge);
}

}  // namespace larch::bench
