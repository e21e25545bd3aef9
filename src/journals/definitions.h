#pragma once

#include <set>
#include <string>
#include <string_view>

namespace larch::journals {

using Names = std::set<std::string, std::less<>>;

// What a database file has besides its nodes, and its programs depend on. No extract has it, and nor can
// Larch.
struct Definitions {
  Names triggers;  // As `mupip trigger -select` names them.
  Names collated;  // The globals that have another order than M's own.

  // The file may lag behind the site while a process has it open. Throws std::runtime_error.
  void add_those_of(const std::string& database);
  void add_if_trigger(std::string_view key, std::string_view value);  // For any node of the site's.
};

}  // namespace larch::journals
