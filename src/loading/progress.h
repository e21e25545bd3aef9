#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace larch::loading {

// A line on standard error, if that is a terminal, that counts nodes. It is erased at the end.
class Progress {
 public:
  explicit Progress(std::string label) : label_(std::move(label)) {}
  ~Progress();
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;

  // With a stage, it also adds a line each minute if standard error is no terminal.
  void show(uint64_t nodes, const std::string& stage = {});

 private:
  std::string label_;
  Instant start_ = BootClock::now();
  Instant next_update_ = start_;
  bool shown_ = false;
};

}  // namespace larch::loading
