#include "gtm/library/jobs/job_numbers.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <system_error>

#include "base/random.h"

namespace larch::gtm {
namespace {

constexpr Duration kQuietWait = 5s;

struct flock byte_of(pid_t number, short kind) {
  return {.l_type = kind, .l_whence = SEEK_SET, .l_start = number, .l_len = 1};
}

}  // namespace

JobNumbers::JobNumbers(Process& process) : process_(process) {
  const std::filesystem::path path = process.settings().folder / kJobsFile;
  file_ = net::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file_) throw std::system_error(errno, std::generic_category(), "can't open " + path.string());
}

pid_t JobNumbers::claim() {
  const auto explain_wait = [this, when = BootClock::now() + kQuietWait]() mutable {
    if (BootClock::now() < when) return;
    when = kNever;
    tell_user("I-WAITING", "no answer yet from the cluster, through " + process_.settings().agent.string());
  };
  for (;;) {
    const auto number = static_cast<pid_t>(kFirstJob + random_number() % (kLastJob - kFirstJob + 1));
    // A neighbour whose lease has run out still answers to its number.
    if (is_held_here(number)) continue;
    Result result = process_.await(
        process_.session().start(Lock{.names = {job_lock(number)}, .timeout = 0ms}), explain_wait);
    if (result.status == Status::lock_timeout) continue;
    or_throw(std::move(result));
    const struct flock byte = byte_of(number, F_RDLCK);
    if (::fcntl(file_.get(), F_SETLK, &byte) != 0)
      throw std::system_error(errno, std::generic_category(), "can't lock the file of jobs");
    process_.keep_until_close(job_lock(number));
    return own_ = number;
  }
}

std::optional<pid_t> JobNumbers::holder(pid_t number) const {
  if (number == own_) return ::getpid();
  struct flock byte = byte_of(number, F_WRLCK);
  if (::fcntl(file_.get(), F_GETLK, &byte) != 0) return 0;
  return byte.l_type == F_UNLCK ? std::nullopt : std::optional(byte.l_pid);
}

std::optional<pid_t> JobNumbers::process_id(pid_t number) const {
  const std::optional<pid_t> id = holder(number);
  return id > 0 ? id : std::nullopt;
}

// The kernel names any one lock in a range, so each splits its range in two.
int JobNumbers::count_here() const {
  int count = 1;
  for (std::vector<std::pair<off_t, off_t>> ranges{{kFirstJob, kLastJob + 1}}; !ranges.empty();) {
    const auto [begin, end] = ranges.back();
    ranges.pop_back();
    struct flock bytes = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
    if (begin >= end || ::fcntl(file_.get(), F_GETLK, &bytes) != 0 || bytes.l_type == F_UNLCK) continue;
    if (bytes.l_len != 1) continue;  // It is no job's.
    ++count;
    ranges.insert(ranges.end(), {{begin, bytes.l_start}, {bytes.l_start + 1, end}});
  }
  return count;
}

// The lock is shared, so that two who ask don't take each other for the owner.
bool JobNumbers::is_free(pid_t number) {
  const std::vector<Key> names{job_lock(number)};
  if (!process_.execute(Lock{names, LockMode::shared, 0ms}).ok()) return false;
  process_.execute(Unlock{names, LockMode::shared});
  return true;
}

}  // namespace larch::gtm
