#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace larch::launch {

// A process that doesn't outlive this object, nor the thread that made it.
class Child {
 public:
  // Its output is appended to `log`.
  Child(std::string name, std::vector<std::string> argv, std::filesystem::path log);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  // Kills it if it takes too long to stop.
  ~Child();

  pid_t pid() const { return pid_; }
  const std::vector<std::string>& argv() const { return argv_; }

  void ask_to_stop();
  // The first time that it is found to have ended, says how.
  std::optional<std::string> take_ending();

 private:
  std::string last_log_line() const;

  const std::string name_;
  const std::vector<std::string> argv_;
  const std::filesystem::path log_;
  pid_t pid_ = 0;
  bool running_ = true;
  Instant kill_time_ = kNever;
};

}  // namespace larch::launch
