#include "journals/chain.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>
#include <thread>

#include "admin/times.h"

namespace larch::journals {
namespace {

bool was_written_since(const std::string& path, Time since) {
  struct stat file {};
  return stat(path.c_str(), &file) == 0 && Time(file.st_mtime) >= since;
}

}  // namespace

// The site renames the old generation before the new one takes its name.
Generation open_newest(const std::string& path) {
  for (const Instant deadline = BootClock::now() + 5s;; std::this_thread::sleep_for(10ms)) {
    try {
      return Generation(path);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory || BootClock::now() > deadline) throw;
    }
  }
}

// The folder may be mounted here under another name than at the site.
std::string path_of_previous(const Header& header, const std::string& newest) {
  if (header.previous.empty()) return "";
  const std::filesystem::path beside =
      std::filesystem::path(newest).replace_filename(std::filesystem::path(header.previous).filename());
  return beside != newest && exists(beside) ? beside.string() : header.previous;
}

Generation search_back(const std::string& newest, const std::string& sought, const IsSought& is_sought) {
  std::set<std::string> seen;
  Generation generation = open_newest(newest);
  while (!is_sought(generation.header())) {
    const Header& header = generation.header();
    const std::string previous = path_of_previous(header, newest);
    if (!std::filesystem::exists(previous) || !seen.insert(previous).second) {
      generation.fail(fmt::format("it begins at {} and {}, so the journals lack {}",
                                  admin::format_time(header.created),
                                  previous.empty() ? "follows no other" : previous + " is missing", sought));
    }
    generation = Generation(previous);
  }
  return generation;
}

Generation first_since(const std::string& newest, Time since) {
  return search_back(newest, "the updates since " + admin::format_time(since), [&](const Header& header) {
    return header.created < since || header.first_number == 1;
  });
}

// A recovery dates its journals at the point to which it went back. Only an older one has its mark.
bool was_recovered_since(const std::string& newest, Time since) {
  std::set<std::string> seen;
  try {
    std::string path = path_of_previous(first_since(newest, since).header(), newest);
    while (was_written_since(path, since) && seen.insert(path).second)
      path = path_of_previous(Generation(path).header(), newest);
  } catch (const Recovered&) {
    return true;
  }
  return false;
}

std::optional<bool> may_hide_recovery(const std::string& newest, Time since) {
  const Generation first = first_since(newest, since);
  const std::string previous = path_of_previous(first.header(), newest);
  if (previous.empty() || (std::filesystem::exists(previous) && !first.is_at(previous))) return false;
  struct statx file {};
  if (statx(AT_FDCWD, first.path().c_str(), 0, STATX_BTIME, &file) != 0 || (file.stx_mask & STATX_BTIME) == 0)
    return std::nullopt;
  return Time(file.stx_btime.tv_sec) >= since;
}

}  // namespace larch::journals
