#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "net/descriptor.h"

namespace larch::net {

// One end of a pair of byte rings in memory that two processes share. It never waits. An end that stops
// looking asks for a bell, which the other end then owes it and must deliver by other means.
//
// The other end may write anything to the memory at any time. So this end keeps its own positions, checks the
// other's, and hands out only copies. A forked child doesn't inherit the memory.
class Rings {
 public:
  static constexpr size_t kRingBytes = 64 << 10;

  // The first end, and the descriptor from which to join it. None if the system refuses.
  static std::optional<std::pair<Rings, Descriptor>> make();
  // None unless the descriptor is of such memory, and sealed so that it can't shrink under this process.
  static std::optional<Rings> join(const Descriptor& descriptor);

  // Both throw std::runtime_error if the other end's position is impossible.
  size_t write(std::string_view bytes);  // Returns how many fitted.
  void read(std::string& out);           // Appends all that is there.

  bool has_input() const;
  bool has_room() const;

  // Replaces the last wish. What came before it rings no bell, so look once more afterwards.
  void want_bell(bool for_input, bool for_room);
  // True once for each bell that a read or write has come to owe.
  bool take_owed_bell() { return std::exchange(owes_bell_, false); }

 private:
  struct Memory;
  struct Lane;

  static std::optional<Rings> map(const Descriptor& descriptor, size_t end);
  Rings(std::shared_ptr<Memory> memory, size_t end) : memory_(std::move(memory)), end_(end) {}
  Lane& out() const;
  Lane& in() const;

  std::shared_ptr<Memory> memory_;
  size_t end_;  // 0 for the maker, 1 for the joiner.
  uint64_t written_ = 0;
  uint64_t read_ = 0;
  bool owes_bell_ = false;
};

}  // namespace larch::net
