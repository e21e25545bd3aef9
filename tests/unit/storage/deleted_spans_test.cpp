#include "storage/compaction/deleted_spans.h"

#include <gtest/gtest.h>

namespace larch::storage {
namespace {

using Slices = std::vector<std::pair<std::string, std::string>>;

// Each first letter has a slice of its own.
std::string last_key(const std::string& begin) {
  const std::string last = {begin[0], '~'};
  return begin <= last ? last : std::string{static_cast<char>(begin[0] + 1), '~'};
}

Slices sweep(DeletedSpans& deleted) {
  Slices slices;
  while (!deleted.empty()) {
    const Span slice = deleted.first_slice(last_key(deleted.first_key()));
    slices.emplace_back(slice.begin, slice.end);
    deleted.drop_through(slice.end);
  }
  return slices;
}

TEST(DeletedSpans, WhatLiesBetweenDistantKillsIsNotRewritten) {
  DeletedSpans deleted;
  for (const Span& span : {Span{"z1", "z2"}, Span{"a5", "a6"}, Span{"a1", "a2"}}) deleted.add(span);
  EXPECT_EQ(sweep(deleted), (Slices{{"a1", "a6"}, {"z1", "z2"}}));
  EXPECT_EQ(sweep(deleted), Slices{});
}

TEST(DeletedSpans, NoKillIsForgottenHoweverManyThereAre) {
  DeletedSpans deleted;
  std::vector<std::string> keys;
  for (int number = 0; number < 20'000; ++number) {
    keys.push_back(std::to_string(number * 7919 % 100'000));
    deleted.add({keys.back(), keys.back() + '\0'});
  }
  const Slices slices = sweep(deleted);
  for (const std::string& key : keys) {
    const auto covers = [&](const auto& slice) { return slice.first <= key && key <= slice.second; };
    ASSERT_TRUE(std::ranges::any_of(slices, covers)) << key;
  }
}

}  // namespace
}  // namespace larch::storage
