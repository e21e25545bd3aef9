#include "console/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

namespace larch::console {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

Progress::~Progress() {
  if (shown_) std::cerr << kEraseLine;
}

void Progress::show(uint64_t nodes) {
  const Instant now = BootClock::now();
  if (now < next_update_ || isatty(STDERR_FILENO) == 0) return;
  next_update_ = now + 200ms;
  shown_ = true;
  const double rate = static_cast<double>(nodes) / seconds_in(now - start_);
  std::cerr << fmt::format("{}{}: {} nodes, {:.0f} a second", kEraseLine, label_, nodes, rate);
}

}  // namespace larch::console
