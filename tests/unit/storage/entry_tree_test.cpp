#include "storage/memtable/entry_tree.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <thread>

#include "base/codec.h"

namespace larch::storage {
namespace {

using Rank = std::pair<std::string, uint64_t>;  // Sorts as a VersionedKey does.

Rank rank_of(const VersionedKey& key) { return {std::string(key.bytes), ~key.tag}; }

class EntryTreeTest : public testing::Test {
 protected:
  const char* make_entry(std::string key) {
    ++last_tag_;
    key.append(reinterpret_cast<const char*>(&last_tag_), sizeof last_tag_);
    return memory_.emplace_back(codec::encode(key)).data();
  }
  // Few letters and long shared stretches, so that heads tie, and keys repeat or are each other's prefixes.
  std::string draw_key() {
    std::string key;
    for (uint64_t parts = random_() % 7; parts > 0; --parts) {
      key.append(random_() % 3 == 0 ? 40 : 1, "\0a\xff"[random_() % 3]);
    }
    return key;
  }

  std::mt19937_64 random_{7};
  uint64_t last_tag_ = 0;
  std::deque<std::string> memory_;
  EntryTree tree_{[this](size_t bytes) { return memory_.emplace_back(bytes, 'x').data(); }};
};

TEST_F(EntryTreeTest, FindsAndStepsAsASortedMapDoes) {
  EXPECT_EQ(tree_.first().entry, nullptr);
  EXPECT_EQ(tree_.last().entry, nullptr);
  std::map<Rank, const char*> model;
  const auto at = [&](auto found) { return found == model.end() ? nullptr : found->second; };
  const auto before = [&](auto found) { return found == model.begin() ? nullptr : std::prev(found)->second; };
  EntryTree::Position kept;
  for (int round = 0; round < 60'000; ++round) {
    const char* entry = make_entry(draw_key());
    tree_.insert(entry);
    model[rank_of(VersionedKey::of_entry(entry))] = entry;

    const std::string bytes = draw_key();
    const VersionedKey key =
        round % 2 == 0 ? VersionedKey{bytes, random_() % last_tag_} : VersionedKey::of_entry(entry);
    ASSERT_EQ(tree_.first_from(key).entry, at(model.lower_bound(rank_of(key))));
    ASSERT_EQ(tree_.last_up_to(key).entry, before(model.upper_bound(rank_of(key))));

    if (kept.entry == nullptr || round % 100 == 0) kept = tree_.first_from(VersionedKey::of_entry(entry));
    const auto known = model.find(rank_of(VersionedKey::of_entry(kept.entry)));
    const bool reverse = round / 100 % 2 == 0;
    kept = tree_.step(kept, reverse);
    ASSERT_EQ(kept.entry, reverse ? before(known) : at(std::next(known)));
  }
  EntryTree::Position position = tree_.first();
  for (const auto& [rank, entry] : model) {
    ASSERT_EQ(position.entry, entry);
    position = tree_.step(position, false);
  }
  EXPECT_EQ(position.entry, nullptr);
  EXPECT_EQ(tree_.last().entry, model.rbegin()->second);
}

TEST_F(EntryTreeTest, EstimatesHowManyEntriesARangeHas) {
  const auto key = [](uint64_t number) { return fmt::format("{:08}", number); };
  for (int count = 0; count < 100'000; ++count) tree_.insert(make_entry(key(random_() % 100'000)));
  for (const uint64_t width : {300, 5'000, 50'000}) {
    const uint64_t estimate = tree_.estimate_between({key(20'000)}, {key(20'000 + width)});
    EXPECT_GT(estimate, width / 3);
    EXPECT_LT(estimate, width * 3);
  }
}

TEST_F(EntryTreeTest, AReaderMissesNothingThatWasInsertedBeforeItLooked) {
  constexpr size_t kEntries = 150'000;
  std::vector<const char*> entries;
  entries.reserve(kEntries);
  while (entries.size() < kEntries) entries.push_back(make_entry(draw_key()));
  std::atomic<size_t> inserted = 0;

  const auto read = [&](bool reverse) {
    for (size_t round = 0, known = 0; known < kEntries; ++round) {
      known = inserted;
      if (known == 0) continue;
      const VersionedKey key = VersionedKey::of_entry(entries[known - 1]);
      ASSERT_EQ((reverse ? tree_.last_up_to(key) : tree_.first_from(key)).entry, entries[known - 1]);
      if (round % 2000 != 0) continue;
      size_t seen = 0;
      std::optional<Rank> last;
      for (auto at = reverse ? tree_.last() : tree_.first(); at.entry != nullptr;
           at = tree_.step(at, reverse)) {
        const VersionedKey found = VersionedKey::of_entry(at.entry);
        ASSERT_TRUE(!last || (reverse ? rank_of(found) < *last : *last < rank_of(found)));
        last = rank_of(found);
        seen += found.tag <= known ? 1 : 0;
      }
      ASSERT_EQ(seen, known);
    }
  };
  const std::jthread forwards(read, false);
  const std::jthread backwards(read, true);
  for (const char* entry : entries) {
    tree_.insert(entry);
    ++inserted;
  }
}

}  // namespace
}  // namespace larch::storage
