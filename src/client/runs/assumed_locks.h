#pragma once

#include <vector>

#include "wire/commands.h"

namespace larch::client {

inline bool overlap(const Key& one, const Key& other) { return one.contains(other) || other.contains(one); }

// The lock calls of one try, as the fewest steps that test the same names and leave the same counts.
class AssumedLocks {
 public:
  // Each is false, and changes nothing, if the call is invalid or there is no room for it.
  bool lock(const Lock& lock);
  bool unlock(const Unlock& unlock);
  void unlock_all();

  bool empty() const { return steps_.empty(); }
  bool keeps_any() const;
  bool frees_any() const;  // From before the run, by its name.
  bool keeps(const Key& name) const;
  bool keeps_near(const Key& name) const;     // One that overlaps it.
  bool frees_earlier(const Key& name) const;  // Whether it may free an overlapping lock from before the run.
  std::vector<LockStep> steps() const;
  bool is_one_lock_above(std::string_view key) const;  // That it keeps.
  std::optional<Command> as_one_unlock() const;

 private:
  enum class Kind : uint8_t { kept, brief, unlock, unlock_all };
  struct Step {
    Kind kind = Kind::kept;
    LockMode mode = LockMode::exclusive;
    Key name;
    bool operator==(const Step&) const = default;
  };

  bool has_room_for(const std::vector<Key>& names) const;

  std::vector<Step> steps_;
  bool has_freed_all_ = false;  // Then it holds nothing but what it has locked.
};

}  // namespace larch::client
