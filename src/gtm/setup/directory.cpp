#include "gtm/setup/directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/file.h"
#include "gateway/common/translator.h"
#include "gtm/setup/call_out_table.h"
#include "gtm/setup/folder_id.h"
#include "gtm/setup/probe.h"
#include "gtm/setup/shared_folder.h"
#include "tree/operations.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;
using Access = SharedFolder::Access;

constexpr std::string_view kScratchFile = "scratch.dat";
constexpr std::string_view kLibrary = "liblarch-gtm.so";
constexpr std::string_view kCallOutFile = "larch.xc";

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
// GT.M would crash as it looked for the statistics of a region that has no file.
std::string gde_commands(const Settings& settings) {
  std::string commands = fmt::format(
      "change -segment DEFAULT -file=0:{}\n"
      "change -region DEFAULT -key_size=1019 -record_size=32767 -stdnullcoll -nostats\n",
      settings.database_name());
  if (settings.local_globals.empty()) return commands + "exit\n";
  // A private file is made when its process first needs it.
  commands += fmt::format(
      "add -segment SCRATCH -block_size=4096 {} -file=${}${}\n"
      "add -region SCRATCH -dynamic=SCRATCH -key_size=1019 -record_size=1048576 -stdnullcoll{}\n",
      settings.defer_writes ? "-access_method=MM -allocation=100 -extension_count=1000"
                            : "-extension_count=10000 -lock_space=1024",
      folder_variable(settings.folder_id), kScratchVariable,
      settings.defer_writes ? " -autodb -nostats" : "");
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

Environment prepare_library(const SharedFolder& shared, const Settings& settings) {
  if (!shared.keep(kJobsFile, Access::all_read)) {
    replace_file(shared.workplace() / kJobsFile, "");
    shared.add(kJobsFile, Access::all_read);
  }
  if (settings.defer_writes && !shared.keep(kPrivateFolder, Access::users_write)) {
    fs::create_directory(shared.workplace() / kPrivateFolder);
    shared.add(kPrivateFolder, Access::users_write);
  }
  replace_file(shared.workplace() / kCallOutFile, kCallOutTable);
  shared.replace(kCallOutFile);
  Environment environment = settings.environment();
  environment.insert(
      {{"larch_gtm_library", find_library(kLibrary)}, {"GTMXC_larch", settings.folder / kCallOutFile}});
  return environment;
}

Layout layout_of(const Installation& gtm) try {
  return probe_layout(gtm, find_library(kLibrary));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("Larch can't run inside this GT.M: {}", error.what()));
}

// Each program with the library locks a byte of that file, wherever it runs.
bool has_running_programs(const fs::path& folder) {
  const net::Descriptor jobs(::open((folder / kJobsFile).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock all {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return ::fcntl(jobs.get(), F_GETLK, &all) == 0 && all.l_type != F_UNLCK;
}

// GT.M refuses a file that was open when its machine went down, until it has been run down. One that is open
// in another container looks the same, and must be left alone.
void prepare_scratch(const Installation& gtm, const SharedFolder& shared, const Settings& settings) {
  const fs::path draft = shared.workplace() / kScratchFile;
  const fs::path scratch = settings.folder / kScratchFile;
  Environment environment{{"gtmgbldir", shared.workplace() / kDirectoryFile},
                          {kScratchVariable, draft},
                          {folder_variable(settings.folder_id), ""}};
  if (!shared.keep(kScratchFile, Access::users_write)) {
    gtm.run({"mupip", "create", "-region=SCRATCH"}, environment, "", draft);
    return shared.add(kScratchFile, Access::users_write);
  }
  environment[kScratchVariable] = scratch;
  if (!has_running_programs(settings.folder) &&
      !gtm.succeeds({"mumps", "-run", "%XCMD", R"(if $view("GVACCESS_METHOD","SCRATCH"))"}, environment))
    gtm.succeeds({"mupip", "rundown", "-region", "SCRATCH"}, environment);
}

std::string shell_quoted(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) quoted += c == '\'' ? std::string("'\\''") : std::string(1, c);
  return quoted + "'";
}

std::string shell_commands(const Environment& environment, const fs::path& routines) {
  std::string commands =
      fmt::format("unset \"{}\"\n", folder_variable(fmt::format("${{{}-}}", kFolderIdVariable)));
  for (const auto& [name, value] : environment)
    commands += fmt::format("export {}={}\n", name, shell_quoted(value));
  commands += fmt::format("[ -n \"${{gtmroutines-}}\" ] || export gtmroutines={}\n",
                          shell_quoted(". " + routines.string()));
  return commands + fmt::format(
                        "case \":${{LD_PRELOAD-}}:\" in *:{0}:*) ;; "
                        "*) export LD_PRELOAD={0}\"${{LD_PRELOAD:+:$LD_PRELOAD}}\" ;; esac\n",
                        shell_quoted(find_library("liblarch-preload.so").string()));
}

}  // namespace

std::string write_global_directory(DirectoryOptions options) {
  Settings& settings = options.settings;
  normalize("--local", settings.local_globals);
  const fs::path folder = settings.folder = fs::weakly_canonical(fs::absolute(settings.folder));
  settings.agent = fs::absolute(settings.agent);
  const fs::path gtm_dist = find_gtm(options.gtm_dist);
  const SharedFolder shared(folder);
  settings.folder_id = folder_id(folder, shared);
  const Installation gtm(gtm_dist, shared.workplace());

  const fs::path draft = shared.workplace() / kDirectoryFile;
  gtm.run({"mumps", "-run", "GDE"}, {{"gtmgbldir", draft}}, gde_commands(settings), draft);
  if (!settings.local_globals.empty() && !settings.defer_writes) prepare_scratch(gtm, shared, settings);

  settings.databases.emplace_back(gateway::kDefaultDatabase);
  settings.layout = layout_of(gtm);
  Environment environment = prepare_library(shared, settings);
  environment.insert({{"gtm_dist", gtm.folder()},
                      {"GTCM_0", std::string(kInProcessAddress)},
                      {kScratchVariable, folder / kScratchFile},
                      {kFolderIdVariable, settings.folder_id},
                      {folder_variable(settings.folder_id), ""}});
  // Until this last command, kShellGuard holds.
  std::string commands =
      shell_commands(environment, gtm.routines(is_utf8_mode())) +
      fmt::format("export gtmgbldir={}\n", shell_quoted((folder / kDirectoryFile).string()));
  shared.replace(kDirectoryFile);
  fs::remove_all(shared.workplace());
  return commands;
}

}  // namespace larch::gtm
