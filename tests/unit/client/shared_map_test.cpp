#include "client/transaction/shared_map.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

namespace larch::client {
namespace {

using Model = std::map<std::string, std::string>;

void expect_alike(const SharedMap& map, const Model& model) {
  std::vector<Model::value_type> listed;
  size_t bytes = 0;
  map.for_each([&](const SharedMap::Entry& entry) {
    listed.emplace_back(entry.key, entry.value);
    bytes += entry.key.size() + entry.value.size();
  });
  EXPECT_TRUE(std::ranges::equal(listed, model));
  EXPECT_EQ(map.size(), model.size());
  EXPECT_EQ(map.empty(), model.empty());
  EXPECT_EQ(map.bytes(), bytes);
}

void expect_same_neighbours(const SharedMap& map, const Model& model, const std::string& key) {
  const auto name = [](const SharedMap::Entry* entry) { return entry != nullptr ? entry->key : "none"; };
  const auto previous = [&](auto at) { return at != model.begin() ? std::prev(at)->first : "none"; };
  const auto at = model.lower_bound(key);
  EXPECT_EQ(name(map.from(key)), at != model.end() ? at->first : "none");
  EXPECT_EQ(name(map.before(key)), previous(at));
  EXPECT_EQ(name(map.through(key)), previous(model.upper_bound(key)));
}

TEST(SharedMap, AgreesWithAMapAndLeavesItsCopiesAlone) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto key = [](size_t number) { return fmt::format("{:05}", number); };
  SharedMap map;
  Model model;
  std::vector<std::pair<SharedMap, Model>> copies;
  for (int step = 1; step <= 60'000 && !HasFailure(); ++step) {
    const size_t first = step % 25'000 == 0 ? 0 : random() % 20'000;
    const size_t width = first == 0 ? 20'000 : 1 + random() % (step % 500 == 0 ? 5000 : 3);
    const std::string begin = key(first);
    const std::string end = key(first + width);
    model.erase(model.lower_bound(begin), model.lower_bound(end));
    if (step % 8 == 0) {
      map.erase(begin, end);
    } else {
      map.replace(begin, end, {begin, model[begin] = std::to_string(step)});
    }
    for (const std::string& near : {begin, end, key(random() % 20'000)})
      expect_same_neighbours(map, model, near);
    if (step % 1000 == 0) copies.emplace_back(map, model);
  }
  for (const auto& [copy, its_model] : copies) expect_alike(copy, its_model);
}

}  // namespace
}  // namespace larch::client
