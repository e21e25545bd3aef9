#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdio>
#include <optional>
#include <string>

namespace rig {

// A child process that answers each line of its input with a line.
class Relay {
 public:
  // The command is a shell's, and must end by `exec`.
  explicit Relay(std::string command);
  ~Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  // Nothing, if the process has ended.
  std::optional<std::string> read_line();
  // If the answer takes that long, it signals the process as MUPIP INTRPT does.
  std::optional<std::string> ask(const std::string& line,
                                 std::optional<std::chrono::milliseconds> interrupt_after);
  void kill() const;

 private:
  pid_t process_ = 0;
  FILE* input_ = nullptr;
  FILE* output_ = nullptr;
};

}  // namespace rig
