#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "config/config.h"

namespace larch::cli {

// An option that takes a size such as 512MiB.
inline void add_size(CLI::App& command, const std::string& name, std::optional<uint64_t>& bytes,
                     const std::string& description) {
  const auto store = [&bytes, name](const std::string& text) {
    try {
      bytes = config::parse_size(text);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  command.add_option_function<std::string>(name, store, description)->type_name("SIZE");
}

}  // namespace larch::cli
