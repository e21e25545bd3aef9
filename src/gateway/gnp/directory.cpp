#include "gateway/gnp/directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <glob.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <set>

#include "tree/operations.h"

namespace larch::gnp {
namespace {

namespace fs = std::filesystem;
using Environment = std::map<std::string, std::string>;

fs::path find_gtm(fs::path folder) {
  if (folder.empty()) {
    glob_t found{};
    if (::glob("/usr/lib/*/fis-gtm/V*/mumps", 0, nullptr, &found) == 0) {
      folder = fs::path(found.gl_pathv[found.gl_pathc - 1]).parent_path();
    }
    ::globfree(&found);
  }
  if (folder.empty() || !fs::exists(folder / "mumps")) {
    throw std::runtime_error("can't find GT.M: install fis-gtm, or give the folder of `mumps` as --gtm-dist");
  }
  return fs::absolute(folder);
}

// The name goes into a GDE command, so it must be nothing but a name.
std::string name_pattern(std::string_view text) {
  const std::string_view pattern = text.starts_with('^') ? text.substr(1) : text;
  const std::string_view name = pattern.ends_with('*') ? pattern.substr(0, pattern.size() - 1) : pattern;
  try {
    check(Read(Get{Key::of(name)}));
  } catch (const Error& error) {
    throw std::runtime_error(fmt::format("--local {}: {}", text, error.what()));
  }
  return std::string(pattern);
}

// The node is called 0 because GT.M opens the file itself, silently, if the node's name means this machine.
// The local file is named by a variable, which spares GDE from parsing a path.
std::string gde_commands(const std::vector<std::string>& local_globals) {
  std::string commands =
      "change -segment DEFAULT -file=0:/larch.dat\n"
      "change -region DEFAULT -key_size=1019 -record_size=32767 -stdnullcoll\n";
  if (local_globals.empty()) return commands + "exit\n";
  commands +=
      "add -segment SCRATCH -block_size=4096 -extension_count=10000 -lock_space=1024 -file=$larch_scratch\n"
      "add -region SCRATCH -dynamic=SCRATCH -key_size=1019 -record_size=1048576 -stdnullcoll\n";
  std::set<std::string> patterns;
  for (const std::string& name : local_globals) patterns.insert(name_pattern(name));
  for (const std::string& pattern : patterns)
    commands += fmt::format("add -name {} -region=SCRATCH\n", pattern);
  return commands + "exit\n";
}

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// GT.M's tools may exit 0 after failing, so success is judged by whether `product` then exists.
void run_tool(std::vector<std::string> command, const Environment& environment, const fs::path& input,
              const fs::path& log, const fs::path& product) {
  std::vector<std::string> variables;
  for (const auto& [name, value] : environment) variables.push_back(fmt::format("{}={}", name, value));
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, input.c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  pid_t child = 0;
  const int error = posix_spawn(&child, command.front().c_str(), &files, nullptr, pointers_to(command).data(),
                                pointers_to(variables).data());
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "can't run " + command.front());
  int status = 0;
  if (::waitpid(child, &status, 0) != child || status != 0 || !fs::exists(product)) {
    throw std::runtime_error(fmt::format("{} failed; its output is in {}", command.front(), log.string()));
  }
}

std::string shell_quoted(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) quoted += c == '\'' ? std::string("'\\''") : std::string(1, c);
  return quoted + "'";
}

}  // namespace

std::string write_global_directory(const DirectoryOptions& options) {
  const fs::path gtm = find_gtm(options.gtm_dist);
  const std::string commands = gde_commands(options.local_globals);
  fs::create_directories(options.folder);
  const fs::path folder = fs::canonical(options.folder);
  const fs::path script = folder / "larch.gde";
  const fs::path log = folder / "larch.gde.log";
  const fs::path draft = folder / "draft.gld";
  const fs::path directory = folder / "larch.gld";
  const fs::path scratch = folder / "scratch.dat";
  if (!(std::ofstream(script) << commands << std::flush))
    throw std::runtime_error("can't write " + script.string());
  fs::remove(draft);
  fs::remove(log);

  const fs::path library =
      gtm / (fs::exists(gtm / "libyottadbutil.so") ? "libyottadbutil.so" : "libgtmutil.so");
  const std::string routines = fs::exists(library) ? library : gtm;
  Environment environment{{"gtm_dist", gtm},
                          {"gtmgbldir", draft},
                          {"gtmroutines", routines},
                          {"larch_scratch", scratch},
                          {"GTCM_0", fmt::format("[127.0.0.1]:{}", options.port)}};
  run_tool({gtm / "mumps", "-run", "GDE"}, environment, script, log, draft);
  if (!options.local_globals.empty() && !fs::exists(scratch)) {
    run_tool({gtm / "mupip", "create", "-region=SCRATCH"}, environment, "/dev/null", log, scratch);
  }
  fs::rename(draft, directory);

  environment["gtmgbldir"] = directory;
  environment.erase("gtmroutines");
  std::string exports;
  for (const auto& [name, value] : environment)
    exports += fmt::format("export {}={}\n", name, shell_quoted(value));
  return exports + fmt::format("[ -n \"${{gtmroutines-}}\" ] || export gtmroutines={}\n",
                               shell_quoted(". " + routines));
}

}  // namespace larch::gnp
