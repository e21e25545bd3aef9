#include <fmt/core.h>

#include <filesystem>
#include <map>
#include <set>

#include "base/file.h"
#include "cli/subcommand.h"
#include "migration/check.h"

namespace larch::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kHasFindings = 4;

struct CheckArguments {
  std::vector<fs::path> paths;
};

std::set<fs::path> routines_in(const std::vector<fs::path>& paths) {
  std::set<fs::path> routines;
  for (const fs::path& path : paths) {
    if (!fs::is_directory(path)) {
      routines.insert(path);
      continue;
    }
    bool found = false;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
      if (entry.path().extension() != ".m" || !entry.is_regular_file()) continue;
      routines.insert(entry.path());
      found = true;
    }
    if (!found) throw std::runtime_error(fmt::format("{} holds no .m file", path.string()));
  }
  return routines;
}

// With no finding, a file that couldn't be read as M would seem ready.
std::string source_of(const fs::path& routine) {
  std::string source = read_file(routine);
  const size_t first_line = std::min(source.find('\n'), source.size());
  if (source.find('\0') < first_line || source.starts_with("\x1f\x8b") || source.starts_with("PK\x03\x04"))
    throw std::runtime_error(
        fmt::format("{} is not M source; unpack it, or convert it to UTF-8", routine.string()));
  if (first_line == source.size() && source.find('\r') != std::string::npos)
    throw std::runtime_error(fmt::format("the lines of {} end with CR alone", routine.string()));
  return source;
}

void check(const CheckArguments& arguments) {
  const std::set<fs::path> routines = routines_in(arguments.paths);
  std::map<migration::Concern, size_t> counts;
  size_t affected = 0;
  for (const fs::path& routine : routines) {
    const auto findings = migration::check_routine(source_of(routine));
    affected += findings.empty() ? 0 : 1;
    for (const migration::Finding& finding : findings) {
      ++counts[finding.concern];
      fmt::print("{}:{}:{}: {}: {}\n", routine.string(), finding.line, finding.column,
                 migration::advice_on(finding.concern).name, finding.what);
    }
  }
  if (!counts.empty()) fmt::print("\n");
  for (const auto& [concern, count] : counts) {
    const migration::Advice& advice = migration::advice_on(concern);
    fmt::print("{} ({}): {}\n", advice.name, count, advice.text);
  }
  fmt::print(
      "{} of {} routines need attention. Code that is built at run time or kept in globals was not seen.\n",
      affected, routines.size());
  if (affected > 0) throw CLI::RuntimeError(kHasFindings);
}

void add_gtm_check(CLI::App& larch) {
  CLI::App& command =
      *larch.add_subcommand("gtm-check", "List what in M routines needs attention before they move to Larch");
  const auto arguments = std::make_shared<CheckArguments>();
  command.add_option("ROUTINES", arguments->paths, "Source files, or folders to search for .m files")
      ->required()
      ->check(CLI::ExistingPath.description(""));
  command.footer("Exits 0 if it finds nothing, and 4 if it finds anything.");
  command.callback([arguments] { check(*arguments); });
}

const Subcommands kGtmCheck(add_gtm_check);

}  // namespace
}  // namespace larch::cli
