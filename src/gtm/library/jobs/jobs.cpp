#include "gtm/library/jobs/jobs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <glob.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <system_error>

#include "gtm/library/engine/signals.h"
#include "gtm/library/globals/regions.h"
#include "gtm/library/jobs/expired_jobs.h"
#include "gtm/library/jobs/job_numbers.h"
#include "gtm/library/rewind/rewind.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

// Names the pipe on which a process that JOB started tells its parent its number.
constexpr const char* kParentVariable = "larch_gtm_parent";

struct Birth {
  pid_t process_id = 0;
  pid_t number = 0;
};

Process* process = nullptr;
JobNumbers* numbers = nullptr;  // Once the engine has started.
int from_child = -1;            // In a parent, from its last fork until it has heard.
int to_parent = -1;

int (*next_sigaction)(int, const struct sigaction*, struct sigaction*) = nullptr;
pid_t (*next_fork)() = nullptr;
ssize_t (*next_read)(int, void*, size_t) = nullptr;
int (*next_execute)(const char*, char* const*, char* const*) = nullptr;
int (*next_kill)(pid_t, int) = nullptr;

void close_if_open(int& descriptor) {
  if (descriptor >= 0) ::close(std::exchange(descriptor, -1));
}

// The engine does this too, but later, when the library's own descriptors would have taken those places.
void open_standard_files() {
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(standard, F_GETFD) < 0 &&
        ::open("/dev/null", standard == STDIN_FILENO ? O_RDONLY : O_RDWR) < 0)
      throw std::system_error(errno, std::generic_category(), "can't open /dev/null");
  }
}

// The environment may have been saved before the socket came to lead elsewhere.
void check_cluster() {
  const Settings& settings = process->settings();
  if (const std::string found = process->session().cluster(); found != settings.cluster) {
    throw std::runtime_error(fmt::format("{} leads to cluster {}, not {}: run `larch gtm-env` again",
                                         settings.agent.string(), found, settings.cluster));
  }
}

// After VIEW "JOBPID":1, JOB has put the process id at the end of their names.
void rename_output_files(const Birth& birth) {
  for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) {
    std::error_code ignored;  // The job can still write to it.
    const auto file = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", standard), ignored);
    if (file.extension() != fmt::format(".{}", birth.process_id)) continue;
    std::filesystem::rename(file, std::filesystem::path(file).replace_extension(std::to_string(birth.number)),
                            ignored);
  }
}

// Others can find a job by its number before the engine has a handler, and an interrupt must not end it.
void ignore_early_interrupts() {
  struct sigaction present {};
  ::sigaction(SIGUSR1, nullptr, &present);
  if (present.sa_handler == SIG_DFL) (void)std::signal(SIGUSR1, SIG_IGN);
}

void take_number() try {
  const SignalsPostponed postponed;
  open_standard_files();
  ignore_early_interrupts();
  numbers = new JobNumbers(*process);
  const Birth birth{::getpid(), numbers->claim()};
  check_cluster();
  list_after_expiry(process->client(), birth.number);
  process->interpreter().job().overwrite(std::to_string(birth.number));
  if (to_parent < 0) return;
  rename_output_files(birth);
  // A parent that has gone must not take this process with it. The engine is about to ignore SIGPIPE anyway.
  (void)std::signal(SIGPIPE, SIG_IGN);
  [[maybe_unused]] const ssize_t written = ::write(to_parent, &birth, sizeof birth);
  close_if_open(to_parent);
} catch (const std::exception& error) {
  give_up("F-SETUP", error.what());
}

// The engine installs its handlers just after it has set $JOB. Until then, a signal ends a wait here.
int install_handler(int signal, const struct sigaction* action, struct sigaction* old) {
  if (numbers == nullptr && process->interpreter().job().text != nullptr) take_number();
  return next_sigaction(signal, action, old);
}

// It isn't yet known whether this is for JOB. If not, the pipe closes as the child runs its program.
pid_t fork_process() {
  if (process->is_forked()) return next_fork();
  close_if_open(from_child);
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return -1;
  from_child = ends[0];
  to_parent = ends[1];
  const pid_t child = next_fork();
  const int error = errno;
  close_if_open(child == 0 ? from_child : to_parent);
  errno = error;
  return child;
}

// Only JOB calls this.
int run_job(const char* program, char* const* arguments, char* const* variables) {
  std::string parent = fmt::format("{}={}", kParentVariable, ::fcntl(to_parent, F_DUPFD, STDERR_FILENO + 1));
  std::vector<char*> all{parent.data()};
  do {
    all.push_back(*variables);
  } while (*variables++ != nullptr);
  return next_execute(program, arguments, all.data());
}

// JOB ends by reading the id of the new process, which becomes $ZJOB.
ssize_t read_bytes(int descriptor, void* buffer, size_t size) {
  const ssize_t outcome = next_read(descriptor, buffer, size);
  if (from_child < 0 || size != sizeof(pid_t) || outcome != sizeof(pid_t)) return outcome;
  Birth birth;
  const ssize_t heard = TEMP_FAILURE_RETRY(::read(from_child, &birth, sizeof birth));
  close_if_open(from_child);
  if (heard == sizeof birth && std::memcmp(buffer, &birth.process_id, size) == 0)
    std::memcpy(buffer, &birth.number, size);
  return outcome;
}

// Returns an errno.
int signal_far_job(pid_t job, int signal) {
  if (signal != SIGUSR1 && signal != SIGTERM) return numbers->is_free(job) ? ESRCH : signal == 0 ? 0 : EPERM;
  const Result result = process->execute(
      SignalJob{static_cast<uint32_t>(job), signal == SIGTERM ? JobSignal::stop : JobSignal::interrupt});
  if (result.ok()) return result.flag ? 0 : ESRCH;
  // Few programs look at what $ZSIGPROC gives.
  tell_user("W-NOSIGNAL", fmt::format("can't signal job {}: {}", job, result.value.value_or("no answer")));
  return EPERM;
}

int send_signal(pid_t target, int signal) {
  if (!is_job(target) || numbers == nullptr || process->is_forked()) return next_kill(target, signal);
  if (const std::optional<pid_t> id = numbers->process_id(target)) return next_kill(*id, signal);
  const int error = [&] {
    const SignalsPostponed postponed;
    return signal_far_job(target, signal);
  }();
  errno = error;
  return error != 0 ? -1 : 0;
}

// Programs take a job for dead unless /proc has its folder, or names its program there. The preloaded library
// serves this machine's. For another's, this process's own stands in.
const char* stand_in_for_far_job(std::string_view path) {
  constexpr std::string_view kFolder = "/proc/";
  if (!path.starts_with(kFolder) || numbers == nullptr || process->is_forked()) return nullptr;
  pid_t job = 0;
  const std::string_view rest = std::from_chars(path.begin() + kFolder.size(), path.end(), job).ptr;
  if (!is_job(job) || (rest != "/comm" && rest != "/" && !rest.empty()) || numbers->process_id(job))
    return nullptr;
  rewind::barrier("call");
  const SignalsPostponed postponed;
  return numbers->is_free(job) ? nullptr : rest == "/comm" ? "/proc/self/comm" : "/proc/self/";
}

void look_at_far_job(Call& call) {
  if (const char* path = stand_in_for_far_job(call.argument<const char*>(0)))
    call.argument<const char*>(0) = path;
}

// With that flag, a pattern that matches nothing is found as it is.
void search_for_far_job(Call& call) {
  if (stand_in_for_far_job(call.argument<const char*>(0)) != nullptr) call.argument<int>(1) |= GLOB_NOCHECK;
}

// The engine keeps a number of eight digits as the first nine digits of a fraction, and an exponent.
long job_in(const Value& value) {
  constexpr uint8_t kEightDigits = 70;
  long job = 0;
  const std::string_view text = value.string();
  std::from_chars(text.data(), text.data() + text.size(), job);
  const bool is_bare =
      text.empty() && value.is_number() && static_cast<uint8_t>(value.exponent) == kEightDigits;
  return is_bare ? value.high_digits() / 10 : job;
}

// WRITE /PASS and /ACCEPT compare an argument with the true id of the socket's peer.
void name_peer(Call& call) {
  static std::array<char, 16> digits;
  static Value peer;
  const SignalsPostponed postponed;
  const std::string keyword = upper_case(call.argument<Value*>(1)->string());
  const int place = keyword == "PASS" ? 2 : 3;
  if (call.argument<int>(0) < place || (keyword != "PASS" && keyword != "ACCEPT")) return;
  const Value* given = call.argument<Value*>(place);
  const pid_t id = given != nullptr ? process_id_of(job_in(*given)) : 0;
  if (id == 0) return;
  peer = Value::of({digits.data(), std::to_chars(digits.begin(), digits.end(), id).ptr});
  call.argument<Value*>(place) = &peer;
}

}  // namespace

pid_t process_id_of(long job) {
  return numbers != nullptr && is_job(job) ? numbers->process_id(static_cast<pid_t>(job)).value_or(0) : 0;
}

int count_jobs_here() { return numbers->count_here(); }

void take_job_signal(JobSignal signal) { ::kill(::getpid(), signal == JobSignal::stop ? SIGTERM : SIGUSR1); }

void intercept_jobs(Process& this_process) {
  process = &this_process;
  // NOLINTBEGIN(concurrency-mt-unsafe): there is one thread so far.
  if (const char* parent = std::getenv(kParentVariable)) to_parent = std::stoi(parent);
  ::unsetenv(kParentVariable);
  // NOLINTEND(concurrency-mt-unsafe)
  const Engine& engine = process->engine();
  next_sigaction = engine.redirect("sigaction", install_handler);
  next_fork = engine.redirect("fork", fork_process);
  next_read = engine.redirect("read", read_bytes);
  next_kill = engine.redirect("kill", send_signal);
  for (const char* import : {"open64", "stat64", "lstat64", "access"}) {
    if (engine.has_import(import)) engine.before(import, look_at_far_job);
  }
  if (engine.has_import("glob64")) engine.before("glob64", search_for_far_job);
  next_execute = engine.redirect(engine.is_yottadb() ? "execvpe" : "execve", run_job);
  process->interpreter().before(Operation::control, name_peer);
}

}  // namespace larch::gtm
