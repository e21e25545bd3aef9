#pragma once

#include "bulk/options.h"

namespace larch::bulk {

struct Input {
  std::string path;
  std::optional<uint64_t> bytes;  // None for a pipe, which can be read only once, and in order.
  std::string version;            // It changes with the file or the hints. A pipe's is never the same twice.
};

// Both throw std::runtime_error.
std::vector<Input> inputs_of(const Options& options);
Input examine(const std::string& path, const extract::Hints& hints);

}  // namespace larch::bulk
