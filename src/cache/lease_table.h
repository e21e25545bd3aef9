#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <utility>

#include "base/time.h"
#include "net/descriptor.h"
#include "wire/session_messages.h"

namespace larch::cache {

// What an agent's clients must know to use their copies of its ranges without asking: when the lease ends,
// and which copies still hold. After that comes room for the ranges themselves, so that all clients read the
// same bytes. Only the agent writes it. Copies of this object share the memory.
class LeaseTable {
 public:
  static constexpr uint32_t kSlots = 1 << 16;
  // Of the ranges in the room. A client with another still uses the table, but keeps private copies.
  static constexpr uint32_t kRangeLayout = 0;

  // For cores that share an address space, as in the simulator.
  static LeaseTable in_memory(size_t room_bytes = 0);
  // For an agent, with the descriptor to hand to its clients, who can only read through it.
  // Throws std::system_error.
  static std::pair<LeaseTable, net::Descriptor> shared(size_t room_bytes = 0);
  // For a client. Empty if the descriptor is not that of a table in this layout, and reads then go to
  // the agent.
  static LeaseTable mapped(const net::Descriptor& descriptor);

  LeaseTable() = default;
  explicit operator bool() const { return words_ != nullptr; }

  // A reader loads the lease before any generation, since recalls are carried out before a renewal is.
  Instant lease_end() const { return Instant(Duration(words_[0].load())); }
  uint64_t generation(uint32_t slot) const { return words_[kFirstSlot + slot].load(); }

  // Copies that hold are as of this or later. A reader loads it before their generations. The term changes
  // only while none holds.
  LogPoint as_of() const { return point_at(kAsOf); }

  // The same for the copies that follow the log. None if the agent keeps no such copies.
  LogPoint position() const { return point_at(kPosition); }
  bool follows() const { return words_[kPosition] != 0; }
  // The agent numbers its requests for a fresh position, and counts each before it leaves. So request
  // asked() + 1 brings every write that has been acknowledged, or read anywhere, by now.
  uint64_t asked() const { return words_[kAsked]; }
  uint64_t answered() const { return words_[kAnswered]; }
  bool has_reached(const wire::Floor& floor) const {
    return answered() >= floor.fresh && position() >= floor.point;
  }

  std::span<char> room() const { return room_; }

  void set_lease_end(Instant end) { words_[0] = end.time_since_epoch().count(); }
  void set_as_of(LogPoint point) { set_point_at(kAsOf, point); }
  void set_position(LogPoint point) { set_point_at(kPosition, point); }
  void set_asked(uint64_t request) { words_[kAsked] = request; }
  void set_answered(uint64_t request) { words_[kAnswered] = request; }
  void set_generation(uint32_t slot, uint64_t generation) { words_[kFirstSlot + slot] = generation; }

 private:
  using Word = std::atomic<uint64_t>;
  using Words = std::shared_ptr<Word[]>;  // NOLINT(modernize-avoid-c-arrays)
  static_assert(Word::is_always_lock_free);
  static constexpr size_t kPosition = 1;  // A point takes two words.
  static constexpr size_t kAsked = 3;
  static constexpr size_t kAnswered = 4;
  static constexpr size_t kAsOf = 5;
  static constexpr size_t kLayoutWord = 7;
  static constexpr uint64_t kLayout = 1;   // Of these words.
  static constexpr size_t kFirstSlot = 8;  // The lease has a cache line of its own.
  static constexpr size_t kBytes = (kFirstSlot + kSlots) * sizeof(Word);

  LeaseTable(Words words, size_t bytes);
  static LeaseTable map(const net::Descriptor& descriptor, size_t bytes, int protection);

  LogPoint point_at(size_t word) const { return {Term{words_[word]}, InputNumber{words_[word + 1]}}; }
  void set_point_at(size_t word, LogPoint point) {
    if (words_[word] != point.term.value) {
      words_[word + 1] = 0;  // Or a reader could pair the new term with the old one's input.
      words_[word] = point.term.value;
    }
    words_[word + 1] = point.input.value;
  }

  Words words_;
  std::span<char> room_;
};

}  // namespace larch::cache
