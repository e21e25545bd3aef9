#pragma once

#include <variant>

namespace larch {

// A std::variant that is copied, moved and destroyed by code from one file. With dozens of alternatives, that
// code takes up to 20 s to compile. Its header says `extern template struct OutOfLine<...>`, and its .cpp
// file says the same without `extern`.
template <class Alternatives>
struct OutOfLine : Alternatives {
  using Variant = Alternatives;
  using Alternatives::Alternatives;

  OutOfLine();
  OutOfLine(const OutOfLine& other);
  OutOfLine(OutOfLine&& other) noexcept;
  OutOfLine& operator=(const OutOfLine& other);
  OutOfLine& operator=(OutOfLine&& other) noexcept;
  ~OutOfLine();
};

template <class Alternatives>
OutOfLine<Alternatives>::OutOfLine() = default;
template <class Alternatives>
OutOfLine<Alternatives>::OutOfLine(const OutOfLine& other) = default;
template <class Alternatives>
OutOfLine<Alternatives>::OutOfLine(OutOfLine&& other) noexcept = default;
template <class Alternatives>
OutOfLine<Alternatives>& OutOfLine<Alternatives>::operator=(const OutOfLine& other) = default;
template <class Alternatives>
OutOfLine<Alternatives>& OutOfLine<Alternatives>::operator=(OutOfLine&& other) noexcept = default;
template <class Alternatives>
OutOfLine<Alternatives>::~OutOfLine() = default;

}  // namespace larch
