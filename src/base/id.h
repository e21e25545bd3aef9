#pragma once

#include <compare>
#include <cstdint>
#include <functional>

#include "base/fields.h"

namespace larch {

// A number that can't be mixed up with numbers of another kind. Zero means none.
template <class Tag>
struct Id {
  uint64_t value = 0;
  LARCH_FIELDS(value)

  constexpr explicit operator bool() const { return value != 0; }
  constexpr auto operator<=>(const Id&) const = default;
  constexpr Id operator+(uint64_t count) const { return {value + count}; }
  constexpr Id operator-(uint64_t count) const { return {value - count}; }
  constexpr uint64_t operator-(Id other) const { return value - other.value; }
  constexpr Id& operator++() {
    ++value;
    return *this;
  }

  template <class Hasher>
  friend Hasher AbslHashValue(Hasher hasher, Id id) {
    return Hasher::combine(std::move(hasher), id.value);
  }
};

using ServerId = Id<struct ServerTag>;
using Term = Id<struct TermTag>;
using Index = Id<struct IndexTag>;
using SessionId = Id<struct SessionTag>;
using RequestNumber = Id<struct RequestTag>;
using ViewId = Id<struct ViewTag>;
using Fence = Id<struct FenceTag>;  // A fencing number. A grant carries it in Result::number.

// One choice, by one leader, of the followers that keep writes for it. Later ones compare greater.
struct EscrowId {
  Term term;
  uint64_t number = 0;
  LARCH_FIELDS(term, number)

  constexpr explicit operator bool() const { return number != 0; }
  constexpr auto operator<=>(const EscrowId&) const = default;
};

}  // namespace larch

template <class Tag>
struct std::hash<larch::Id<Tag>> {
  size_t operator()(larch::Id<Tag> id) const { return id.value; }
};
