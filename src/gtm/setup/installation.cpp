#include "gtm/setup/installation.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <glob.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/c_strings.h"
#include "base/file.h"
#include "gtm/setup/build_id.h"

namespace larch::gtm {

namespace fs = std::filesystem;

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

Installation::Installation(fs::path folder, const SharedFolder& shared)
    : folder_(std::move(folder)), home_(fs::canonical(folder_ / "mumps").parent_path()), shared_(shared) {
  // If it is ignored, as a parent may have left it, the kernel discards each tool's status.
  (void)std::signal(SIGCHLD, SIG_DFL);
}

std::string Installation::build() const {
  const fs::path yottadb = home_ / "libyottadb.so";
  return build_id_of(fs::exists(yottadb) ? yottadb : home_ / "libgtmshr.so");
}

fs::path Installation::routines(bool utf8) const {
  fs::path folder = utf8 ? home_ / "utf8" : home_;
  if (!fs::exists(folder)) throw std::runtime_error("gtm_chset is UTF-8, but this GT.M has no folder `utf8`");
  for (const char* library : {"libyottadbutil.so", "libgtmutil.so"}) {
    if (fs::exists(folder / library)) return folder / library;
  }
  return folder;
}

bool Installation::succeeds(std::vector<std::string> command, Environment environment,
                            const std::string& input) const {
  const fs::path script = workplace() / "input";
  replace_file(script, input);
  command.front() = home_ / command.front();
  environment.insert({{"gtm_dist", home_}, {"gtmroutines", ". " + routines(false).string()}});
  // GDE puts its working folder before a remote file's name, and refuses the two if they pass 255 bytes.
  const fs::path folder = command.back() == "GDE" ? "/" : workplace();
  return run_program(command, environment, folder, script, workplace() / "log");
}

void Installation::run(const std::vector<std::string>& command, const Environment& environment,
                       const std::string& input, const fs::path& product) const {
  if (succeeds(command, environment, input) && fs::exists(product)) return;
  std::string message = fmt::format("{} failed; its output is in {}", (home_ / command.front()).string(),
                                    (workplace() / "log").string());
  // GT.M's restrictions bind those who may not write their file, and a tool that meets one may say nothing.
  const fs::path restrictions = home_ / "restrict.txt";
  if (fs::exists(restrictions) && ::access(restrictions.c_str(), W_OK) != 0) {
    message += fmt::format(
        ". {} restricts this user: have root or the folder's owner run the same command once, after which it "
        "needs "
        "none of GT.M's tools",
        restrictions.string());
  }
  throw std::runtime_error(message);
}

bool run_program(std::vector<std::string> command, const Environment& environment, const fs::path& folder,
                 const fs::path& input, const fs::path& log) {
  std::vector<std::string> variables;
  for (const auto& [name, value] : environment) variables.push_back(fmt::format("{}={}", name, value));

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, input.c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addchdir_np(&files, folder.c_str());
  // The tools need their timers, and the probe its interrupts, whatever this process inherited.
  posix_spawnattr_t signals;
  posix_spawnattr_init(&signals);
  sigset_t set;
  sigemptyset(&set);
  posix_spawnattr_setsigmask(&signals, &set);
  sigfillset(&set);
  posix_spawnattr_setsigdefault(&signals, &set);
  posix_spawnattr_setflags(&signals, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t child = 0;
  const int error = posix_spawn(&child, command.front().c_str(), &files, &signals,
                                pointers_to(command).data(), pointers_to(variables).data());
  posix_spawnattr_destroy(&signals);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "can't run " + command.front());
  int status = 0;
  return ::waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace larch::gtm
