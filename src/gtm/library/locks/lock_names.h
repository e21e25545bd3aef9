#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// The names that M code gave to one LOCK, ZALLOCATE or ZDEALLOCATE. The engine keeps too little of them.
class LockNames {
 public:
  // Carries out a call of `name_lock`, which may raise an error of the engine's, and adds its name.
  void take(Call& call);
  void add(std::vector<std::string> parts) { names_.push_back({.parts = std::move(parts)}); }
  // Begins the command again in the engine, with no argument worked out twice.
  void give_again(const Interpreter& interpreter) const;

  size_t size() const { return names_.size(); }
  bool empty() const { return names_.empty(); }
  bool repeats_one_over(size_t most) const;  // Through any global directories.

 private:
  struct Name {
    std::optional<std::array<std::string, 2>> directory;
    std::vector<std::string> parts;
  };
  std::vector<Name> names_;
};

}  // namespace larch::gtm
