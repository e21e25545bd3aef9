#include "loading/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

namespace larch::loading {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

Progress::~Progress() {
  if (shown_) std::cerr << kEraseLine;
}

void Progress::show(uint64_t nodes, const std::string& stage) {
  const Instant now = BootClock::now();
  if (now < next_update_) return;
  shown_ = isatty(STDERR_FILENO) != 0;
  next_update_ = now + (shown_ ? Duration(200ms) : 1min);
  if (!shown_ && (stage.empty() || now < start_ + 1min)) return;
  const double rate = static_cast<double>(nodes) / seconds_in(now - start_);
  const std::string line =
      fmt::format("{}: {} nodes, {:.0f} a second{}{}", label_, nodes, rate, stage.empty() ? "" : "; ", stage);
  std::cerr << (shown_ ? std::string(kEraseLine) + line : line + '\n');
}

}  // namespace larch::loading
