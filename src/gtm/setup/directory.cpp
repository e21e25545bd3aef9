#include "gtm/setup/directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "base/file.h"
#include "gateway/common/translator.h"
#include "gtm/setup/call_out_table.h"
#include "gtm/setup/probe.h"
#include "net/descriptor.h"
#include "tree/operations.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

// The name goes into a GDE command, so it must be nothing but a name.
std::string name_pattern(std::string_view option, std::string_view text) {
  const std::string_view pattern = text.starts_with('^') ? text.substr(1) : text;
  const std::string_view name = pattern.ends_with('*') ? pattern.substr(0, pattern.size() - 1) : pattern;
  try {
    check(Read(Get{Key::of(name)}));
  } catch (const Error& error) {
    throw std::runtime_error(fmt::format("{} {}: {}", option, text, error.what()));
  }
  return std::string(pattern);
}

void normalize(std::string_view option, std::vector<std::string>& patterns) {
  for (std::string& pattern : patterns) pattern = name_pattern(option, pattern);
  std::ranges::sort(patterns);
  patterns.erase(std::unique(patterns.begin(), patterns.end()), patterns.end());
}

// The node is called 0 because GT.M opens the file itself, silently, if the node's name means this machine.
// The local file is named by a variable, which spares GDE from parsing a path.
std::string gde_commands(const Settings& settings) {
  std::string commands = fmt::format(
      "change -segment DEFAULT -file=0:{}\n"
      "change -region DEFAULT -key_size=1019 -record_size=32767 -stdnullcoll\n",
      gateway::kDefaultDatabase);
  if (settings.local_globals.empty()) return commands + "exit\n";
  // A private file is made when its process first needs it.
  commands += fmt::format(
      "add -segment SCRATCH -block_size=4096 {} -file=${}\n"
      "add -region SCRATCH -dynamic=SCRATCH -key_size=1019 -record_size=1048576 -stdnullcoll{}\n",
      settings.defer_writes ? "-access_method=MM -allocation=100 -extension_count=1000"
                            : "-extension_count=10000 -lock_space=1024",
      kScratchVariable, settings.defer_writes ? " -autodb -nostats" : "");
  for (const std::string& pattern : settings.local_globals)
    commands += fmt::format("add -name {} -region=SCRATCH\n", pattern);
  return commands + "exit\n";
}

// Beside this program where it was built, and else where it is installed.
fs::path find_library(std::string_view name) {
  const fs::path programs = fs::canonical("/proc/self/exe").parent_path();
  const fs::path installed = programs.parent_path() / "lib/larch" / name;
  fs::path library = fs::exists(programs / name) ? programs / name : installed;
  if (!fs::exists(library))
    throw std::runtime_error(fmt::format("can't find {}: install Larch's whole package", library.string()));
  if (library.string().find_first_of(" :") != std::string::npos)
    throw std::runtime_error(
        fmt::format("LD_PRELOAD can't name {}, for its space or colon", library.string()));
  return library;
}

Environment prepare_library(const Installation& gtm, Settings& settings) {
  const fs::path library = find_library("liblarch-gtm.so");
  settings.agent = fs::absolute(settings.agent);
  settings.databases.emplace_back(gateway::kDefaultDatabase);
  settings.layout = probe_layout(gtm, library);
  const fs::path jobs = settings.folder / kJobsFile;
  if (!fs::exists(jobs) && !std::ofstream(jobs)) throw std::runtime_error("can't write " + jobs.string());
  if (settings.defer_writes) fs::create_directory(settings.folder / kPrivateFolder);
  const fs::path call_outs = settings.folder / "larch.xc";
  replace_file(call_outs, kCallOutTable);
  Environment environment = settings.environment();
  environment.insert({{"larch_gtm_library", library},
                      {"GTMXC_larch", call_outs},
                      {"GTCM_0", std::string(kInProcessAddress)}});
  return environment;
}

std::string shell_quoted(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) quoted += c == '\'' ? std::string("'\\''") : std::string(1, c);
  return quoted + "'";
}

std::string shell_commands(const Environment& environment, const fs::path& routines) {
  std::string commands;
  for (const auto& [name, value] : environment)
    commands += fmt::format("export {}={}\n", name, shell_quoted(value));
  commands += fmt::format("[ -n \"${{gtmroutines-}}\" ] || export gtmroutines={}\n",
                          shell_quoted(". " + routines.string()));
  if (environment.at("larch_gtm_library").empty()) return commands;
  return commands + fmt::format(
                        "case \":${{LD_PRELOAD-}}:\" in *:{0}:*) ;; "
                        "*) export LD_PRELOAD={0}\"${{LD_PRELOAD:+:$LD_PRELOAD}}\" ;; esac\n",
                        shell_quoted(find_library("liblarch-preload.so").string()));
}

}  // namespace

std::string write_global_directory(DirectoryOptions options) {
  Settings& settings = options.settings;
  normalize("--local", settings.local_globals);
  for (std::string& name : settings.passing_reads) {
    if (name == "*") continue;
    if (name.ends_with('*')) throw std::runtime_error("--passing-reads takes whole names, or * alone");
    name = name_pattern("--passing-reads", name);
  }
  const fs::path folder = settings.folder = fs::weakly_canonical(fs::absolute(settings.folder));
  const Installation gtm(options.gtm_dist, folder / "larch.setup");
  fs::create_directories(folder);
  // Many terminals may run this as they log in.
  const net::Descriptor turn(::open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (::flock(turn.get(), LOCK_EX) != 0)
    throw std::system_error(errno, std::generic_category(), "can't lock " + folder.string());
  fs::remove_all(gtm.workplace());
  fs::create_directory(gtm.workplace());

  const fs::path draft = gtm.workplace() / "draft.gld";
  const fs::path scratch = folder / "scratch.dat";
  const Environment for_tools{{"gtmgbldir", draft}, {kScratchVariable, scratch}};
  gtm.run({"mumps", "-run", "GDE"}, for_tools, gde_commands(settings), draft);
  if (!settings.local_globals.empty() && !settings.defer_writes && !fs::exists(scratch))
    gtm.run({"mupip", "create", "-region=SCRATCH"}, for_tools, "", scratch);

  Environment environment =
      settings.agent.empty()
          ? Environment{{"GTCM_0", fmt::format("[127.0.0.1]:{}", options.port)}, {"larch_gtm_library", ""}}
          : prepare_library(gtm, settings);
  const fs::path directory = folder / "larch.gld";
  environment.insert({{"gtm_dist", gtm.folder()}, {"gtmgbldir", directory}, {kScratchVariable, scratch}});
  std::string commands = shell_commands(environment, gtm.routines(is_utf8_mode()));
  fs::rename(draft, directory);
  fs::remove_all(gtm.workplace());
  return commands;
}

}  // namespace larch::gtm
