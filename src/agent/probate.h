#pragma once

#include <filesystem>
#include <memory>

namespace larch::agent {

// Carries out the wills (usage/will.h) of this machine's programs that have ended, on a thread of its own.
// It is a client of the agent's socket while it has any.
class Probate {
 public:
  // Makes their folder, for those who may use a socket of that mode.
  Probate(const std::filesystem::path& socket, unsigned socket_mode);
  ~Probate();

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace larch::agent
