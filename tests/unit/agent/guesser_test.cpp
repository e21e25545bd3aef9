#include "agent/guesser.h"

#include <gtest/gtest.h>

#include "tree/transaction/read_list.h"

namespace larch::agent {
namespace {

class Guesses : public testing::Test {
 protected:
  void SetUp() override {
    EXPECT_FALSE(guess(definition_));
    guesser_.on_applied(Atomic{.updates = {Set{definition_, "0"}, Set{header_, "0"}}});
  }
  std::optional<Result> guess(const Key& key) { return guesser_.answer(now_, {Get{key}}); }
  // A run that adds to the header has lost, and its turn shows that this key has changed.
  void lose_on(const Key& key) {
    ReadList questions;
    questions.add(Get{key});
    wire::Reads reads;
    reads.reads.emplace_back(Claim{.writes = {Span::node(header_)}, .questions = questions.packed()});
    guesser_.on_forwarded(reads, false);
    const wire::Claimed turn{.answers = {Result{.value = std::to_string(++changes_)}}};
    guesser_.on_answers(now_, {.results = {Result{.value = codec::encode(turn)}}});
  }

  const Key definition_ = Key::of("DD", 2, 1);
  const Key header_ = Key::of("ORDER", 0);
  Instant now_{1h};
  Guesser guesser_{1 << 20};
  int changes_ = 0;
};

TEST_F(Guesses, StopForAMinuteInAGlobalThatIsOnlyReadOnceOneWasWrong) {
  lose_on(definition_);
  EXPECT_FALSE(guess(definition_));
  EXPECT_FALSE(guesser_.guesses_in(now_, Key::of("DD", 9).bytes));
  EXPECT_TRUE(guess(header_));
  now_ += 60s;
  EXPECT_EQ(guess(definition_).value().value, "1");
}

TEST_F(Guesses, GoOnInAGlobalThatTheLosersWrite) {
  for (int loss = 0; loss < 3; ++loss) lose_on(header_);
  EXPECT_EQ(guess(header_).value().value, "3");
}

}  // namespace
}  // namespace larch::agent
