#pragma once

#include <functional>

#include "gtm/library/process.h"

namespace larch::gtm {

// A job of 0.8.0 kept the descendants of a *root*, such as ^TMP($JOB), in its own memory. Larch has only a
// *marker* in their place, which stays if the job was killed. This keeps those nodes from seeming absent.
class Markers {
 public:
  // `get` gives a node's value, or throws Error.
  Markers(const Process& process, std::function<Result(const Get&)> get)
      : process_(process), get_(std::move(get)) {}

  // The key's ancestor, or the key itself, that could be another job's root. Otherwise it is empty.
  std::string_view root_of(std::string_view key);
  // Throws `invalid` if that root has a marker.
  void check(std::string_view root);
  // The same for the root that this node is below. The marker itself passes, so that it can be killed.
  void check_above(std::string_view node);
  bool is_marker(std::string_view key);
  // The first node that a marker with that value stands for. Throws if it names none.
  static Key first_hidden(std::string_view root, std::string_view value);
  std::optional<std::string> read(std::string_view root);  // Its marker's value.

  static Error out_of_reach(std::string_view root);
  static Key marker_of(std::string_view root);

 private:
  const Process& process_;
  const std::function<Result(const Get&)> get_;
  std::string own_job_;  // As a subscript.
};

}  // namespace larch::gtm
