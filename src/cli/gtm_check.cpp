#include <fmt/core.h>

#include <filesystem>
#include <map>
#include <set>
#include <thread>

#include "base/file.h"
#include "cli/subcommand.h"
#include "gtm/library/guards/gld_format.h"
#include "journals/database.h"
#include "journals/definitions.h"
#include "migration/check.h"
#include "tree/zwr.h"

namespace larch::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kHasFindings = 4;
constexpr uintmax_t kLargestDirectory = 64 << 20;
// The engine keeps changed blocks in shared memory, by default for a second.
constexpr std::chrono::seconds kWaitForFlush{3};

struct CheckArguments {
  std::vector<fs::path> paths;
  std::vector<fs::path> databases;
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

// Of a global directory, the local ones.
std::set<std::string> files_of(const fs::path& database) try {
  if (journals::Database::at(database)) return {database};
  std::string bytes = fs::file_size(database) <= kLargestDirectory ? read_file(database) : "";
  const gtm::gld::Directory directory{gtm::gld::body_of(bytes.data(), std::ssize(bytes), 0)};
  std::set<std::string> files;
  for (uint32_t index = 0; index < directory.header().region_count; ++index) {
    const gtm::gld::Region& region = directory.region(directory.offset_of_region(index));
    if (!region.is_twin() && !gtm::gld::is_remote(directory.file_of(region)))
      files.insert(directory.file_of(region));
  }
  return files;
} catch (const std::out_of_range&) {
  throw std::runtime_error(
      fmt::format("{} is neither a database file nor a global directory", database.string()));
}

// The engine's own. Each engine has a variable, and the other's may be stale.
std::vector<fs::path> present_directory() {
  std::vector<fs::path> missing;
  for (const char* variable : {"ydb_gbldir", "gtmgbldir"}) {
    const char* named = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
    if (named == nullptr || *named == '\0') continue;
    const fs::path path = gtm::gld::translated(named, ".gld");
    if (fs::is_regular_file(path)) return {path};
    missing = {path};
  }
  return missing;
}

using Counts = std::map<migration::Concern, size_t>;

struct DatabaseFiles {
  size_t read = 0;
  size_t unread = 0;
  size_t in_use = 0;
};

// One that wasn't asked for by name is no reason to leave the rest unchecked.
DatabaseFiles check_databases(const std::vector<fs::path>& named, Counts& counts) {
  DatabaseFiles seen;
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      if (!named.empty()) throw;
      ++seen.unread;
      fmt::print(stderr, "larch: not checked: {}\n", error.what());
    }
  };
  std::set<std::string> files;
  for (const fs::path& database : named.empty() ? present_directory() : named)
    attempt([&] { files.merge(files_of(database)); });
  for (const std::string& file : files)
    seen.in_use += journals::Database::at(file).value_or(journals::Database{}).is_in_use ? 1 : 0;
  if (seen.in_use > 0) std::this_thread::sleep_for(kWaitForFlush);
  for (const std::string& file : files) {
    journals::Definitions found;
    attempt([&] {
      found.add_those_of(file);
      ++seen.read;
    });
    const auto tell = [&](migration::Concern concern, const std::string& what) {
      ++counts[concern];
      fmt::print("{}: {}: {}\n", file, migration::advice_on(concern).name, format_literal(what));
    };
    for (const std::string& name : found.triggers) tell(migration::Concern::trigger, name);
    for (const std::string& name : found.collated) tell(migration::Concern::collation, '^' + name);
  }
  return seen;
}

void check(const CheckArguments& arguments) {
  const std::set<fs::path> routines = routines_in(arguments.paths);
  Counts counts;
  const DatabaseFiles databases = check_databases(arguments.databases, counts);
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
  fmt::print("Read the definitions of {} database files{}.\n", databases.read,
             databases.read == 0 ? ": name the site's with --database" : "");
  if (databases.in_use > 0) {
    fmt::print(
        "{} are in use, so a definition that the engine has yet to flush was not seen. "
        "To be sure, run VIEW \"FLUSH\" at the site first.\n",
        databases.in_use);
  }
  if (!counts.empty()) throw CLI::RuntimeError(kHasFindings);
  if (databases.unread > 0) throw std::runtime_error("a database could not be read, and may have triggers");
}

void add_gtm_check(CLI::App& larch) {
  CLI::App& command = *larch.add_subcommand(
      "gtm-check", "List what in M routines and their database needs attention before a move");
  const auto arguments = std::make_shared<CheckArguments>();
  command.add_option("ROUTINES", arguments->paths, "Source files, or folders to search for .m files")
      ->required()
      ->check(CLI::ExistingPath.description(""));
  command
      .add_option("--database", arguments->databases,
                  "A global directory or a database file. The default is $gtmgbldir.")
      ->allow_extra_args(false)
      ->check(CLI::ExistingFile.description(""));
  command.footer(
      "Exits 0 if it finds nothing, 4 if it finds anything, and else 1 if it could not read a database.");
  command.callback([arguments] { check(*arguments); });
}

const Subcommands kGtmCheck(add_gtm_check);

}  // namespace
}  // namespace larch::cli
