#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/histogram.h"

namespace larch::usage {

// Positions are on the wire, so new ones go last.
enum class Wait : uint8_t { answer, commit, cold_read, lock };

struct WaitKind {
  Wait wait;
  std::string_view name;
  std::string_view metric;
  std::string_view help;
};
inline constexpr auto kWaitKinds = std::to_array<WaitKind>(
    {{Wait::answer, "M input", "input_wait_seconds",
      "M processes' time from an input until they wait for the next, if they used the database in between."},
     {Wait::commit, "commit", "commit_wait_seconds", "Programs' waits for writes, transactions and M runs."},
     {Wait::cold_read, "cold read", "cold_read_wait_seconds",
      "Programs' waits for reads that their machine's cache could not answer."},
     {Wait::lock, "lock", "lock_wait_seconds", "Programs' waits for locks and for transactions' turns."}});

// How long programs have waited. They measure it themselves, so it includes the network and any failover.
class Waits {
 public:
  using Packed = std::vector<std::vector<uint64_t>>;

  void record(Wait wait, Duration took) { histograms_.at(static_cast<size_t>(wait)).record(took); }
  const Histogram& of(Wait wait) const { return histograms_.at(static_cast<size_t>(wait)); }
  void add(const Waits& more);
  // Passes over what is damaged, or of a later release's kind.
  void add(const Packed& more);
  // Empty if nothing was recorded.
  Packed packed(unsigned dropped_bits = 0) const;

 private:
  std::array<Histogram, kWaitKinds.size()> histograms_;
};

}  // namespace larch::usage
