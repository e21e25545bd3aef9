#include "server/reads/read_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "support/memory_store.h"

namespace larch::server {
namespace {

class SpansSeen : public testing::Test {
 protected:
  int below(int limit) { return static_cast<int>(random() % static_cast<unsigned>(limit)); }

  Key any_key() {
    const char* name = below(2) == 0 ? "a" : "b";
    if (below(10) == 0) return Key::of(name);
    return below(3) == 0 ? Key::of(name, below(4)) : Key::of(name, below(4), below(4));
  }

  Read any_read() {
    const bool reverse = below(2) == 0;
    const Key key = any_key();
    const std::vector<Read> reads = {Get{key}, Data{key}, Order{key, reverse}, Query{key, reverse},
                                     Page{.root = key,
                                          .scope = below(2) == 0 ? Scope::children : Scope::subtree,
                                          .reverse = reverse,
                                          .limit = 2}};
    return reads[random() % reads.size()];
  }

  wire::Answers answer(const wire::Reads& reads) {
    wire::Answers answers;
    for (const Read& read : reads.reads) answers.results.push_back(evaluate(store, read));
    return answers;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): it must replay.
  state::MemoryStore store;
};

TEST_F(SpansSeen, NoWriteOutsideThemChangesAnAnswer) {
  int outside = 0;
  for (int round = 0; round < 20'000; ++round) {
    wire::Reads reads;
    reads.reads.resize(below(20) == 0 ? 40 : 2);
    std::generate(reads.reads.begin(), reads.reads.end(), [&] { return any_read(); });
    const wire::Answers before = answer(reads);
    const std::vector<Span> seen = read_set(reads, before);

    const std::string key = any_key().bytes;
    state::Changes changes;
    changes.nodes[key] = below(2) == 0 ? std::optional(std::to_string(round)) : std::nullopt;
    store.write(changes);
    if (std::any_of(seen.begin(), seen.end(), [&](const Span& span) { return span.contains(key); })) continue;
    ++outside;
    ASSERT_EQ(answer(reads).results, before.results) << "round " << round;
  }
  EXPECT_GT(outside, 10'000);
}

}  // namespace
}  // namespace larch::server
