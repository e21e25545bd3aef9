#pragma once

#include <concepts>
#include <string_view>
#include <type_traits>
#include <variant>

namespace larch {

struct AnyFields {
  void operator()(const auto&... /*fields*/) const {}
};

// Visits each `Wanted` at any depth of a record that has LARCH_FIELDS, in stored order. So a caller needs no
// list of the inputs or commands that may hold one.
template <class Wanted, class Whole, class Visit>
void for_each_part(Whole& whole, const Visit& visit) {
  const auto descend = [&](auto&... parts) { (for_each_part<Wanted>(parts, visit), ...); };
  if constexpr (std::same_as<std::remove_const_t<Whole>, Wanted>) {
    visit(whole);
  } else if constexpr (requires { whole.fields(AnyFields{}); }) {
    whole.fields(descend);
    if constexpr (requires { whole.added_fields(AnyFields{}); }) whole.added_fields(descend);
  } else if constexpr (requires { whole.valueless_by_exception(); }) {
    std::visit(descend, whole);
  } else if constexpr (requires { whole.has_value(); }) {
    if (whole) descend(*whole);
  } else if constexpr (requires { whole.begin(); } && !std::convertible_to<Whole, std::string_view>) {
    for (auto& part : whole) descend(part);
  }
}

}  // namespace larch
