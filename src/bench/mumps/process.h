#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/loop.h"

namespace larch::bench::mumps {

struct Program {
  std::vector<std::string> argv;
  std::vector<std::string> environment;

  // Returns its id. A descriptor of -1 is inherited.
  pid_t spawn(int input = -1, int output = -1) const;
};

// A program that answers each input with one line. It is used on its loop's thread.
class Process {
 public:
  using OnLine = std::function<void(std::optional<std::string> line)>;  // None if the program has ended.

  Process(net::Loop& loop, const Program& program);
  // Ends its input, and waits for it to exit.
  ~Process();

  void ask(std::string_view input, OnLine on_line);
  // Ends its input without waiting. No answer follows.
  void stop();

 private:
  class Pipes;
  std::shared_ptr<Pipes> pipes_;
  pid_t id_ = 0;
};

}  // namespace larch::bench::mumps
