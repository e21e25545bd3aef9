#pragma once

#include <tuple>

// Names the members that base/codec.h stores, in their stored order.
#define LARCH_FIELDS(...)                         \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }
