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

Key JobNumbers::lock_name(pid_t number) { return Key::of(local_lock_name("%LarchJob"), number); }

pid_t JobNumbers::claim() {
  const auto explain_wait = [this, when = BootClock::now() + kQuietWait]() mutable {
    if (BootClock::now() < when) return;
    when = kNever;
    tell_user("I-WAITING", "no answer yet from the cluster, through " + process_.settings().agent.string());
  };
  for (;;) {
    const auto number = static_cast<pid_t>(kFirst + random_number() % (kLast - kFirst + 1));
    // A neighbour whose lease has run out still answers to its number.
    if (is_held_here(number)) continue;
    Result result = process_.await(
        process_.session().start(Lock{.names = {lock_name(number)}, .timeout = 0ms}), explain_wait);
    if (result.status == Status::lock_timeout) continue;
    or_throw(std::move(result));
    const struct flock byte = byte_of(number, F_RDLCK);
    if (::fcntl(file_.get(), F_SETLK, &byte) != 0)
      throw std::system_error(errno, std::generic_category(), "can't lock the file of jobs");
    process_.keep_until_close(lock_name(number));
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

// The lock is shared, so that two who ask don't take each other for the owner.
bool JobNumbers::is_free(pid_t number) {
  const std::vector<Key> names{lock_name(number)};
  if (!process_.execute(Lock{names, LockMode::shared, 0ms}).ok()) return false;
  process_.execute(Unlock{names, LockMode::shared});
  return true;
}

}  // namespace larch::gtm
