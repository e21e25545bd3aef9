#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <ext/stdio_sync_filebuf.h>
#include <iostream>
#include <regex>
#include <system_error>

#include "base/file.h"
#include "cli/subcommand.h"

namespace larch::cli {

CLI::App& group(CLI::App& larch, const std::string& name, const std::string& description) {
  const auto found = larch.get_subcommands([&](const CLI::App* app) { return app->get_name() == name; });
  return found.empty() ? *larch.add_subcommand(name, description)->require_subcommand(1) : *found.front();
}

namespace {

constexpr int kFailed = 1;
constexpr int kBadUsage = 2;

// CLI11 gives the environment to every subcommand, chosen or not. One that shares its variables with the
// chosen one would overwrite what was typed, and a bad value would fail commands that have no use for it.
void keep_environment_for_chosen(CLI::App& command) {
  std::vector<std::pair<CLI::Option*, std::string>> names;
  for (CLI::Option* option : command.get_options()) {
    names.emplace_back(option, option->get_envname());
    option->envname("");
  }
  command.preparse_callback([names](size_t /*words*/) {
    for (const auto& [option, name] : names) option->envname(name);
  });
  for (CLI::App* below : command.get_subcommands({})) keep_environment_for_chosen(*below);
}

std::string without_leading_zeros(const std::string& number) {
  static const std::regex padded(R"(^(\s*[-+]?)0+(?=\d))");
  return std::regex_replace(number, padded, "$1");
}

// CLI11 would read 010 as octal, and Larch itself pads the numbers in positions and in the names of files.
void read_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string described = option->get_type_name();
    const std::string type = described.substr(0, described.find(':'));
    if (type == "INT" || type == "UINT" || type == "PORT") option->transform(without_leading_zeros);
  }
  for (CLI::App* below : command.get_subcommands({})) read_integers_as_decimal(*below);
}

// The C library takes a full pipe that doesn't block for an error.
void have_output_wait_for_its_reader() {
  if (isatty(STDOUT_FILENO) != 0) return;
  const auto write = [](void* /*cookie*/, const char* bytes, size_t size) {
    return write_all(STDOUT_FILENO, {bytes, size}) ? static_cast<ssize_t>(size) : 0;
  };
  stdout = fopencookie(nullptr, "w", {.write = write});
  static auto* const kBuffer = new __gnu_cxx::stdio_sync_filebuf<char>(stdout);
  std::cout.rdbuf(kBuffer);
}

int run(int argc, char** argv) {
  have_output_wait_for_its_reader();
  CLI::App larch("Larch: a replicated database of M globals.", "larch");
  larch.set_version_flag("--version", LARCH_VERSION);
  larch.require_subcommand(1);
  for (const auto add : Subcommands::all()) add(larch);
  keep_environment_for_chosen(larch);
  read_integers_as_decimal(larch);
  larch.footer(
      "Exit codes: 0 done, 1 failed, 2 bad usage, 3 a write may have applied. Some commands have others.");
  try {
    larch.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return larch.exit(error) == 0 ? 0 : kBadUsage;
  }
  // A reader that has left a pipe wants no more.
  if ((std::fflush(stdout) != 0 || std::ferror(stdout) != 0) && errno != EPIPE)
    throw std::system_error(errno, std::generic_category(), "the command ran, but can't write its output");
  return 0;
}

}  // namespace
}  // namespace larch::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  // A core dump would hold patients' data, and RLIMIT_CORE doesn't stop one that is piped to a collector.
  prctl(PR_SET_DUMPABLE, 0);
  try {
    return larch::cli::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "larch: %s\n", error.what());
    return larch::cli::kFailed;
  }
}
