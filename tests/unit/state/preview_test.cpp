#include <gtest/gtest.h>

#include "unit/state/driver.h"
#include "wire/escrow.h"

namespace larch::state {
namespace {

class Previews : public testing::Test {
 protected:
  explicit Previews(const Options& options = {}) : driver(options) {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  }
  std::optional<Result> preview(const Client& client, Command command) {
    return driver.machine().preview(client.request(std::move(command)));
  }
  // As a new leader replays a deposit.
  const Outcome& recover(const Client& client, Command command) {
    Entry entry{.inputs = {{{}, client.request(std::move(command))}}};
    entry.starts_term = true;
    return driver.apply_entry(std::move(entry));
  }

  Driver driver;
  Client first = driver.open();
  Client second = driver.open();
  const Key chart = Key::of("PAT", 7);
};

TEST(RandomPreviews, ChangeNothingAndGiveTheReplyThatFollows) {
  Dice dice(1);
  Driver driver(shrunken());
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  std::vector<Client> clients{driver.open(), driver.open(), driver.open()};
  size_t borne_out = 0;
  for (int turn = 0; turn < 5000; ++turn) {
    Client& client = dice.pick(clients);
    Command command = dice.one_in(4) ? within(0ms, random_lock(dice)) : random_write(dice);
    if (dice.one_in(10)) command = UnlockAll{};
    if (dice.one_in(10)) driver.apply({{kAttachment, MergeStep{}}});
    const bool is_previewed = wire::fits_escrow(command) && wire::needs_preview(command);
    const auto foreseen = is_previewed ? driver.machine().preview(client.request(command)) : std::nullopt;
    Result result = driver.call(client, command);
    if (!foreseen || result.status == Status::retry) continue;
    result.number = 0;
    ASSERT_EQ(*foreseen, result) << turn;
    ++borne_out;
  }
  EXPECT_GT(borne_out, 500);
}

TEST_F(Previews, ThereIsNoneOfARequestThatHasApplied) {
  const wire::Request request = first.request(Update(Increment{chart}));
  EXPECT_EQ(driver.machine().preview(request).value().value, "1");
  driver.apply({{kAttachment, request}});
  EXPECT_FALSE(driver.machine().preview(request));
}

class PreviewsOfASmallTable : public Previews {
 protected:
  PreviewsOfASmallTable() : Previews({.max_locks = 10, .max_lock_count = 2}) {}
};

TEST_F(PreviewsOfASmallTable, ALockIsNotSureAtALimitOrInAHalfFullTable) {
  driver.call(first, Lock{{chart, chart}});
  EXPECT_FALSE(preview(first, exclusive(chart)));
  for (int64_t name = 0; name < 5; ++name) {
    EXPECT_TRUE(preview(second, exclusive(Key::of("N", name))));
    driver.call(second, exclusive(Key::of("N", name)));
  }
  EXPECT_FALSE(preview(second, exclusive(Key::of("M"))));
}

TEST_F(Previews, ARecoveredLockIsGrantedAtOnceOrLeavesNoTrace) {
  recover(first, exclusive(chart));
  EXPECT_TRUE(driver.receive(first).value().ok());
  EXPECT_TRUE(recover(second, within(0ms, exclusive(chart))).outgoing.empty());
  EXPECT_EQ(recover(second, exclusive(chart)).counts.waits, 0);
  EXPECT_EQ(driver.status(second, within(0ms, exclusive(chart))), Status::lock_timeout);
}

}  // namespace
}  // namespace larch::state
