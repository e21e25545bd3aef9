#include "gtm/library/jobs/listing_commands.h"

#include <fmt/core.h>

#include <charconv>

#include "tree/job_locks.h"

namespace larch::gtm {
namespace {

constexpr std::string_view kListJobs = R"("$larch_gtm_program" jobs --agent "$larch_gtm_agent")";
constexpr std::string_view kDescribeProcesses = "ps o pid,tty,stat,time,cmd -p";

// Empty for any other command.
std::string stand_in_for(std::string_view command, const Settings& settings) {
  const size_t tool = command.find("lsof ");
  if (tool != std::string_view::npos && command.find(" -t ", tool) != std::string_view::npos &&
      settings.is_own_database(command.substr(command.rfind(':') + 1)))
    return fmt::format(R"(all=$({}) && echo "$all" | awk 'NR > 1 {{ print $1 }}')", kListJobs);
  if (!command.starts_with(kDescribeProcesses)) return {};
  const std::string_view jobs = command.substr(kDescribeProcesses.size());
  int64_t first = 0;
  std::from_chars(jobs.begin(), jobs.end(), first);
  if (!is_job(first) || jobs.find_first_not_of("0123456789 ") != std::string_view::npos) return {};
  return fmt::format(R"({} {} | awk '{{ print (NR > 1 ? $1 : "PID"), "? ? -", $2 }}')", kListJobs, jobs);
}

}  // namespace

// This is in the forked child. The arguments are a shell's path, its name, -c and the command.
void intercept_listing_commands(const Process& process) {
  process.engine().before("execl", [&process](Call& call) {
    static std::string& command = *new std::string;
    const char* option = call.argument<const char*>(2);
    if (option == nullptr || std::string_view(option) != "-c") return;
    command = stand_in_for(call.argument<const char*>(3), process.settings());
    if (!command.empty()) call.argument<const char*>(3) = command.c_str();
  });
}

}  // namespace larch::gtm
