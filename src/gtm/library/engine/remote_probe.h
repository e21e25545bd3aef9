#pragma once

#include <string_view>
#include <vector>

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// The part of the probe that finds how the engine opens and uses a remote region. It stands in for the
// server. Everything throws std::runtime_error.
class RemoteProbe {
 public:
  explicit RemoteProbe(const Engine& engine);

  void after_order(std::string_view from, std::string_view found);  // In a local file.
  void after_reference(std::string_view region);
  // Once a remote node has been killed.
  void describe(Layout& layout) const;
  // From now on, every remote read gives 0, and none may reach the server.
  void take_over(const Interpreter& interpreter);

 private:
  using Stack = std::vector<size_t>;  // Of the engine's functions, innermost first.

  std::string answer(std::string_view frame);
  Stack stack() const;

  const Engine& engine_;
  std::vector<size_t> keys_;
  std::vector<size_t> found_keys_;
  std::vector<size_t> regions_;
  Stack opening_;
  Stack killing_;
  bool has_taken_over_ = false;
};

// The one candidate that is left.
size_t only(const std::vector<size_t>& candidates, std::string_view what);

}  // namespace larch::gtm
