#include "relay.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

namespace rig {
namespace {

std::array<int, 2> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  return ends;
}

}  // namespace

Relay::Relay(std::string command) {
  const std::array input = make_pipe();
  const std::array output = make_pipe();
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input[0], STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output[1], STDOUT_FILENO);
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> words{shell.data(), option.data(), command.data(), nullptr};
  const int error = posix_spawn(&process_, words[0], &files, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), command);
  close(input[0]);
  close(output[1]);
  input_ = fdopen(input[1], "w");
  output_ = fdopen(output[0], "r");
}

Relay::~Relay() {
  kill();
  waitpid(process_, nullptr, 0);
  std::fclose(input_);
  std::fclose(output_);
}

std::optional<std::string> Relay::read_line() {
  std::string line;
  for (int byte = std::fgetc(output_); byte != '\n'; byte = std::fgetc(output_)) {
    if (byte == EOF) return std::nullopt;
    line += static_cast<char>(byte);
  }
  return line;
}

std::optional<std::string> Relay::ask(const std::string& line,
                                      std::optional<std::chrono::milliseconds> interrupt_after) {
  if (std::fprintf(input_, "%s\n", line.c_str()) < 0 || std::fflush(input_) != 0) return std::nullopt;
  pollfd answer{.fd = fileno(output_), .events = POLLIN};
  if (interrupt_after && poll(&answer, 1, static_cast<int>(interrupt_after->count())) == 0)
    ::kill(process_, SIGUSR1);
  return read_line();
}

void Relay::kill() const { ::kill(process_, SIGKILL); }

}  // namespace rig
