#include "server/transactions/claimed_spans.h"

#include <gtest/gtest.h>

#include <random>

#include "tree/spans.h"

namespace larch::server {
namespace {

struct Claimant {
  ClaimedSpans spans;
  bool flows = false;
};

TEST(UseIndex, FindsTheSameRivalsAsComparingEveryPairOfSpans) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto some_spans = [&] {
    std::vector<Span> spans;
    for (size_t left = random() % 4; left > 0; --left) {
      const auto first = static_cast<char>('a' + random() % 12);
      spans.push_back({{first}, {static_cast<char>(first + 1 + random() % 2)}});
    }
    return united(std::move(spans));
  };
  const auto meet = [](const std::vector<Span>& some, const std::vector<Span>& others) {
    return std::ranges::any_of(some, [&](const Span& span) { return overlaps_any(others, span); });
  };
  const auto spoils = [&](const Claimant& writer, const Claimant& reader) {
    return meet(writer.spans.writes, reader.spans.reads) ||
           (!reader.flows && meet(writer.spans.soft, reader.spans.reads));
  };

  std::vector<Claimant> all(200);
  UseIndex<Claimant> index;
  for (Claimant& each : all) {
    each.flows = random() % 2 == 0;
    each.spans = {some_spans(), some_spans(), each.flows ? some_spans() : std::vector<Span>()};
    index.insert(each);
  }
  for (const Claimant& one : all) {
    std::vector<bool> found(all.size());
    index.for_rivals(one.spans, one.flows,
                     [&](const Claimant& other, uint8_t /*uses*/) { found.at(&other - all.data()) = true; });
    for (size_t other = 0; other < all.size(); ++other)
      ASSERT_EQ(found[other], spoils(one, all[other]) || spoils(all[other], one));
  }
  for (Claimant& each : all) index.erase(each);
  EXPECT_TRUE(index.empty());
}

}  // namespace
}  // namespace larch::server
