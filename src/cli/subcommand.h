#pragma once

#include <CLI/CLI.hpp>
#include <vector>

namespace larch::cli {

// A file adds its subcommands by defining one of these at namespace scope. A subcommand fails by throwing:
// main prints the message and exits 1. CLI::RuntimeError(code) exits with that code and prints nothing.
struct Subcommands {
  using Adder = void (*)(CLI::App& larch);
  explicit Subcommands(Adder add) noexcept { all().push_back(add); }

  static std::vector<Adder>& all() {
    static std::vector<Adder> adders;
    return adders;
  }
};

// The subcommand that groups others, such as `bench`, made on first use.
CLI::App& group(CLI::App& larch, const std::string& name, const std::string& description);

}  // namespace larch::cli
