#pragma once

#include <tuple>

// Names the members that base/codec.h stores, in their stored order.
#define LARCH_FIELDS(...)                         \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

// The same for a message that may gain members, at the end. A reader skips those that it doesn't know, and
// leaves those that the writer didn't know at their defaults.
#define LARCH_OPEN_FIELDS(...)        \
  static constexpr bool kOpen = true; \
  LARCH_FIELDS(__VA_ARGS__)
