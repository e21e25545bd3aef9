#include "server/transactions/write_window.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/reads/dated_reads.h"

namespace larch::server {
namespace {

struct Written {
  InputNumber input;
  Span span;
  bool removes = false;
};

class Draws {
 public:
  explicit Draws(uint64_t seed) : random_(seed) {}
  uint64_t below(uint64_t bound) { return random_() % bound; }
  Key key() {
    Key key = Key::of(below(2) == 0 ? "A" : "B");
    for (uint64_t depth = below(7); depth > 0; --depth) key.append(below(4));
    return key;
  }
  Span span() {
    if (below(8) != 0) return Span::node(key());
    if (below(4) != 0) return Span::subtree(key());
    const auto [begin, end] = std::minmax({key().bytes, key().bytes});
    return {begin, end + '\0'};
  }

 private:
  std::mt19937_64 random_;
};

bool overtakes(const Written& write, const DatedSpans& reads) {
  for (size_t position = 0; position < reads.spans.size(); ++position) {
    if (write.input > reads.as_of[position] && write.span.overlaps(reads.spans[position])) return true;
  }
  return false;
}

TEST(WriteWindow, FindsJustWhatAListOfAllWritesDoesOrSaysThatItHasForgotten) {
  std::map<std::optional<Refusal::Cause>, size_t> verdicts;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Draws draws(seed);
    const bool forgets = seed % 2 == 0;
    WriteWindow window(forgets ? 8 : 1024);
    std::vector<Written> all;
    for (InputNumber input{1}; input.value < 200; ++input) {
      const Written& write = all.emplace_back(Written{input, draws.span(), draws.below(3) == 0});
      window.add(input, {SessionId{1}, RequestNumber{input.value}}, write.span, write.removes);

      client::DatedReads keys;
      client::DatedReads occupied;
      for (uint64_t count = draws.below(seed % 3 == 0 ? 30 : 4); count > 0; --count)
        (draws.below(4) == 0 ? occupied : keys)
            .add(draws.span(), input - std::min(input.value, draws.below(20)), 0);
      const ReadSpans::Unpacked reads{keys.within(kMostReadSpans), occupied.within(kMostReadSpans)};
      const bool conflicts = std::ranges::any_of(all, [&](const Written& each) {
        return overtakes(each, reads.keys) || (each.removes && overtakes(each, reads.occupied));
      });
      const auto found = window.check(FlatReads::of(ReadSpans::pack({}, reads)), {SessionId{2}}, {}).settled;
      ++verdicts[found ? std::optional(found->refusal.cause) : std::nullopt];
      if (forgets && found && found->refusal.cause == Refusal::Cause::too_old) continue;
      ASSERT_EQ(found.has_value(), conflicts) << "seed " << seed << ", input " << input.value;
    }
  }
  EXPECT_EQ(verdicts.size(), 3U);
}

TEST(WriteWindow, ASearchFindsEachOverlappingWriteAndNeverMissesAPendingOne) {
  size_t incomplete = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Draws draws(seed);
    WriteWindow window(seed % 2 == 0 ? 8 : 1024);
    std::vector<Span> all(1);
    for (InputNumber input{1}; input.value < 200; ++input) {
      const InputNumber settled = input - std::min<uint64_t>(input.value, 12);
      window.settle_through(settled);
      window.add(input, {}, all.emplace_back(draws.span()), false);
      const Span read = draws.span();
      const InputNumber since = input - std::min(input.value, draws.below(30));
      std::set<InputNumber> found;
      size_t steps = SIZE_MAX;
      const bool is_whole =
          window.search(read, since, steps, [&](const auto& seen) { found.insert(seen.input); });
      ASSERT_TRUE(is_whole || since < settled);
      incomplete += is_whole ? 0 : 1;
      for (InputNumber each{1}; each <= input; ++each) {
        if (!is_whole && each <= settled) continue;
        ASSERT_EQ(found.contains(each), each > since && all[each.value].overlaps(read)) << "seed " << seed;
      }
    }
  }
  EXPECT_GT(incomplete, 0U);
}

TEST(WriteWindow, ASearchPassesFewOfTheWritesToOtherChartsAndGivesUpInAFlood) {
  WriteWindow window(1 << 16);
  for (InputNumber patient{1}; patient.value <= 10'000; ++patient)
    window.add(patient, {}, Span::node(Key::of("PAT", patient.value, 0)), false);
  const auto is_quick = [&](const Key& root) {
    size_t steps = 10;
    return window.search(Span::subtree(root), {}, steps, [](const auto& /*seen*/) {});
  };
  EXPECT_TRUE(is_quick(Key::of("PAT", 7)));
  EXPECT_TRUE(is_quick(Key::of("DD")));
  EXPECT_FALSE(is_quick(Key::of("PAT")));
}

TEST(WriteWindow, AQuietGlobalNeedsNoHistory) {
  WriteWindow window(1024);
  const Span quiet = Span::subtree(Key::of("QUIET"));
  window.add(InputNumber{1}, {}, quiet, true);
  for (InputNumber input{2}; input.value < 10'000; ++input)
    window.add(input, {}, Span::node(Key::of("BUSY", input.value)), false);
  const WriteWindow::Writer reader{SessionId{1}};
  EXPECT_FALSE(window.check({FlatSpans({{quiet}, {InputNumber{100}}})}, reader, {}).settled);
  EXPECT_TRUE(window.check({FlatSpans({{quiet}, {InputNumber{0}}})}, reader, {}).settled);
}

TEST(WriteWindow, AnEarlierCopyOfTheSameRequestIsNoConflict) {
  WriteWindow window(1024);
  const Span node = Span::node(Key::of("A"));
  const WriteWindow::Writer writer{SessionId{1}, RequestNumber{7}};
  window.add(InputNumber{5}, writer, node, false);
  const FlatReads reads{FlatSpans({{node}, {InputNumber{4}}})};
  EXPECT_FALSE(window.check(reads, writer, {}).settled);
  EXPECT_TRUE(window.check(reads, {SessionId{1}, RequestNumber{8}}, {}).settled);
}

TEST(DatedReads, WhereTheyOverlapEachKeyHasTheDateOfItsOwnFirstRead) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Draws draws(seed);
    client::DatedReads reads;
    DatedSpans all;
    for (uint64_t count = draws.below(40); count > 0; --count) {
      reads.add(Span(all.spans.emplace_back(draws.span())),
                all.as_of.emplace_back(InputNumber{draws.below(4)}), 0);
    }
    const DatedSpans sent = ReadSpans::pack({}, {reads.within(kMostReadSpans)}).unpack().keys;
    for (uint64_t count = 0; count < 200; ++count) {
      const Written write{InputNumber{draws.below(5)}, draws.span()};
      ASSERT_EQ(overtakes(write, sent), overtakes(write, all)) << "seed " << seed;
    }
  }
}

TEST(DatedReads, AnyNumberStayCoveredAndNoneIsDatedLater) {
  Draws draws(1);
  client::DatedReads reads;
  std::vector<Written> all;
  for (uint64_t count = 0; count < 200'000; ++count) {
    const Key key = draws.key().child(draws.below(1'000'000));
    all.push_back({InputNumber{count}, Span::node(key)});
    reads.add(Span::node(key), InputNumber{count}, 0);
  }
  const DatedSpans sent = ReadSpans::pack({}, {reads.within(kMostReadSpans)}).unpack().keys;
  for (const Written& read : all) {
    ASSERT_TRUE(is_within_one(sent.spans, read.span));
    const auto cover = std::ranges::upper_bound(sent.spans, read.span.begin, {}, &Span::end);
    ASSERT_LE(sent.as_of[static_cast<size_t>(cover - sent.spans.begin())], read.input);
  }
}

}  // namespace
}  // namespace larch::server
