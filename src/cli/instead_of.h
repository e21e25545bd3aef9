#pragma once

#include <CLI/CLI.hpp>

namespace larch::cli {

// Two ways to name a cluster. Typing both is an error, and typing `option` silences the other's variable.
inline void use_instead_of(CLI::Option* option, CLI::Option* other) {
  option->excludes(other)->trigger_on_parse()->each([other](const std::string& value) {
    if (value.empty()) throw CLI::ValidationError("is empty");
    other->envname("");
  });
}

}  // namespace larch::cli
