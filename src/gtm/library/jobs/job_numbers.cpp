#include "gtm/library/jobs/job_numbers.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <system_error>

#include "base/random.h"
#include "gtm/preload/job_file.h"

namespace larch::gtm {
namespace {

constexpr Duration kQuietWait = 5s;

}  // namespace

JobNumbers::JobNumbers(Process& process) : process_(process) {
  const std::filesystem::path path = process.settings().folder / kJobsFile;
  file_ = net::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file_) throw std::system_error(errno, std::generic_category(), "can't open " + path.string());
}

pid_t JobNumbers::claim() {
  const auto explain_wait = [this, when = BootClock::now() + kQuietWait]() mutable {
    if (!process_.has_come(when)) return;
    when = kNever;
    tell_user("I-WAITING", "no answer yet from the cluster, through " + process_.settings().agent.string());
  };
  for (;;) {
    const auto number = static_cast<pid_t>(kFirstJob + random_number() % (kLastJob - kFirstJob + 1));
    // A neighbour whose lease has run out still answers to its number.
    if (holder(number) >= 0) continue;
    Result result = process_.await(
        process_.session().start(Lock{.names = {job_lock(number)}, .timeout = 0ms}), explain_wait);
    if (result.status == Status::lock_timeout) continue;
    or_throw(std::move(result));
    const struct flock byte = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = number, .l_len = 1};
    if (::fcntl(file_.get(), F_SETLK, &byte) != 0)
      throw std::system_error(errno, std::generic_category(), "can't lock the file of jobs");
    process_.keep_until_close(job_lock(number));
    return own_ = number;
  }
}

pid_t JobNumbers::holder(pid_t number) const {
  return number == own_ ? ::getpid() : holder_of_job(file_.get(), number, process_.settings().agent.c_str());
}

std::optional<pid_t> JobNumbers::process_id(pid_t number) const {
  const pid_t id = holder(number);
  return id > 0 ? std::optional(id) : std::nullopt;
}

int JobNumbers::count_here() const {
  return count_of_jobs(file_.get(), kFirstJob, kLastJob, process_.settings().agent.c_str());
}

// The lock is shared, so that two who ask don't take each other for the owner.
bool JobNumbers::is_free(pid_t number) {
  const std::vector<Key> names{job_lock(number)};
  if (!process_.execute(Lock{names, LockMode::shared, 0ms}).ok()) return false;
  process_.execute(Unlock{names, LockMode::shared});
  return true;
}

}  // namespace larch::gtm
