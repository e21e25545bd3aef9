#pragma once

#include <functional>

#include "gtm/library/process.h"
#include "tree/markers.h"

namespace larch::gtm {

// Keeps the nodes that a marker stands for from seeming absent. A session can do that by itself, but this way
// each look is part of a run or a transaction.
class Markers {
 public:
  // `get` gives a node's value, or throws Error.
  Markers(const Process& process, std::function<Result(const Get&)> get)
      : process_(process), get_(std::move(get)) {}

  // The key's ancestor, or the key itself, that could be another job's root. Otherwise it is empty.
  // Of several, it reads the markers of all but the last.
  std::string_view root_of(std::string_view key);
  // Throws `invalid` if that root has a marker.
  void check(std::string_view root);
  // The same for the root that this node is below. The marker itself passes, so that it can be killed.
  void check_above(std::string_view node);
  // The first node that a marker with that value stands for. Throws if it names none.
  static Key first_hidden(std::string_view root, std::string_view value);
  std::optional<std::string> read(std::string_view root);  // Its marker's value.

 private:
  const Process& process_;
  const std::function<Result(const Get&)> get_;
};

}  // namespace larch::gtm
