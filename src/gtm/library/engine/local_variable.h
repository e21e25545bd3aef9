#pragma once

#include <array>
#include <string>
#include <string_view>

#include "gtm/library/engine/engine.h"

namespace larch::gtm {

// An entry of the engine's hash table of local variables, which each exclusive NEW replaces.
struct Symbol {
  uint32_t characters;
  uint32_t size;
  const char* name;
  uint64_t hash;
  const Value* value;
};
struct SymbolTable {
  const Symbol* begin;
  const Symbol* end;
  std::array<uint64_t, 6> counts;  // They change with each new name.

  bool operator==(const SymbolTable&) const = default;
};

// Follows an unsubscripted local variable. It calls nothing in the engine, so it is safe within a reference.
class LocalVariable {
 public:
  explicit LocalVariable(std::string name) : name_(std::move(name)) {}

  // Whether it has a value other than text(), which it then gives. `looks_again` finds a name that has come
  // into a table which seems the same.
  bool has_changed(const SymbolTable& table, bool looks_again);
  const std::string& text() const { return text_; }
  void go_back_to(std::string text) {
    text_ = std::move(text);
    number_.reset();
  }

 private:
  bool is_named(const Symbol& symbol) const { return std::string_view(symbol.name, symbol.size) == name_; }

  const std::string name_;
  SymbolTable searched_{};
  const Symbol* symbol_ = nullptr;
  std::string text_;
  std::optional<std::array<uint64_t, 2>> number_;  // The bits of the one that `text_` spells.
};

// For the probe. Whether a table is at that address, in which that name has that small number. Any address is
// safe.
bool is_table_with(uintptr_t address, std::string_view name, int number);

}  // namespace larch::gtm
