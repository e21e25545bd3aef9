#include "launch/child.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/c_strings.h"
#include "net/descriptor.h"

namespace larch::launch {
namespace {

constexpr Duration kTimeToStop = 8s;
constexpr int kCannotRun = 127;

// After a fork, so it may only make system calls.
[[noreturn]] void become(char* const* argv, int output) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  execv(argv[0], argv);
  _exit(kCannotRun);
}

}  // namespace

Child::Child(std::string name, std::vector<std::string> argv, std::filesystem::path log)
    : name_(std::move(name)), argv_(std::move(argv)), log_(std::move(log)) {
  const net::Descriptor output(open(log_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output) throw std::system_error(errno, std::generic_category(), "can't write " + log_.string());
  const std::vector<char*> words = pointers_to(argv_);
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "can't start " + name_);
  if (pid_ == 0) become(words.data(), output.get());
}

Child::~Child() {
  ask_to_stop();
  while (running_ && waitpid(pid_, nullptr, WNOHANG) == 0) {
    if (BootClock::now() > kill_time_) kill(pid_, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

void Child::ask_to_stop() {
  if (!running_ || kill_time_ != kNever) return;
  kill_time_ = BootClock::now() + kTimeToStop;
  kill(pid_, SIGTERM);
  kill(pid_, SIGCONT);
}

std::optional<std::string> Child::take_ending() {
  int status = 0;
  if (!running_ || waitpid(pid_, &status, WNOHANG) == 0) return std::nullopt;
  running_ = false;
  if (WIFSIGNALED(status)) return fmt::format("{} was ended by signal {}", name_, WTERMSIG(status));
  return fmt::format("{} exited with code {}; {} ends: {}", name_, WEXITSTATUS(status), log_.string(),
                     last_log_line());
}

std::string Child::last_log_line() const {
  std::ifstream input(log_);
  std::string last;
  for (std::string line; std::getline(input, line);) last = line;
  return last;
}

}  // namespace larch::launch
