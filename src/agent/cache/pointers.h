#pragma once

#include <string>
#include <vector>

#include "cache/range.h"

// How one node names a record elsewhere, as an index entry or a pointer field does.
namespace larch::agent {

// Where in a node the record's subscript stands.
struct Slot {
  static constexpr size_t kValue = SIZE_MAX;

  size_t subscript = kValue;  // From 0.
  bool whole = false;         // Or else it is the word that follows so many delimiters.
  char delimiter = 0;
  size_t delimiters = 0;

  std::string in(std::string_view key, std::string_view value) const;  // Empty if there is none.
  bool operator==(const Slot&) const = default;
};

struct Pointer {
  std::string key;
  Slot slot;

  // Whether one loop of a program could have read both.
  bool is_like(const Pointer& other) const;
};

// Adds the first few nodes of the range that name this record, apart from its own.
void find_pointers(const cache::Range& range, const Key& record, std::vector<Pointer>& found);

// The keys of one global and depth that have all the subscripts on which its examples agree.
class KeyPattern {
 public:
  explicit KeyPattern(std::string_view example);

  void add(std::string_view example);
  void free(size_t subscript) { parts_.at(subscript).clear(); }  // From 1.
  bool matches(std::string_view key) const;
  Span span() const;  // No key outside it matches.

 private:
  std::vector<std::string> parts_;  // As encoded. An empty one stands for any.
};

}  // namespace larch::agent
