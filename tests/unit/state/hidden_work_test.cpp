#include "driver.h"
#include "tree/range_condition.h"

namespace larch::state {
namespace {

// Counts the bytes of the values that cursors come to, which a real store has to unpack.
class CountingStore final : public Store {
 public:
  std::optional<std::string> get(std::string_view key) override { return below_.get(key); }
  std::unique_ptr<Cursor> cursor(Span span) override {
    return std::make_unique<CountingCursor>(below_.cursor(std::move(span)), bytes_passed);
  }
  void write(const Changes& changes) override { below_.write(changes); }
  Bookmark bookmark() override { return below_.bookmark(); }
  Index durable_index() override { return below_.durable_index(); }
  void start_flush() override { below_.start_flush(); }
  std::shared_ptr<Reader> pin(Grip grip) override { return below_.pin(grip); }

  size_t bytes_passed = 0;

 private:
  class CountingCursor final : public Cursor {
   public:
    CountingCursor(std::unique_ptr<Cursor> below, size_t& bytes) : below_(std::move(below)), bytes_(bytes) {}
    bool seek(std::string_view position) override { return count(below_->seek(position)); }
    bool seek_before(std::string_view position) override { return count(below_->seek_before(position)); }
    bool next() override { return count(below_->next()); }
    bool previous() override { return count(below_->previous()); }
    std::string_view key() const override { return below_->key(); }
    std::string_view value() const override { return below_->value(); }

   private:
    bool count(bool found) {
      if (found) bytes_ += below_->value().size();
      return found;
    }

    const std::unique_ptr<Cursor> below_;
    size_t& bytes_;
  };

  MemoryStore below_;
};

class HiddenWork : public testing::Test {
 protected:
  static constexpr int64_t kDocuments = 64;
  static constexpr size_t kDocumentBytes = 256 << 10;
  static constexpr size_t kBound = 2 << 20;  // On the work of a group, and of an entry.

  HiddenWork() {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    for (int64_t number = 0; number < kDocuments; ++number)
      driver.call(client, Set{document(number), std::string(kDocumentBytes, 'd')});
  }

  static Key document(int64_t number) { return Key::of("DOC", number); }
  size_t weight_of(const Command& command) {
    const Report report = driver.machine().scout({command}, 1);
    size_t weight = report.weight;
    for (const Report::OfCondition& condition : report.conditions) weight += condition.weight;
    return weight;
  }
  size_t bytes_passed_by(const Atomic& group) {
    store.bytes_passed = 0;
    EXPECT_EQ(driver.status(client, group), Status::retry);
    EXPECT_FALSE(driver.get(key_of(group.updates.front())));
    return store.bytes_passed;
  }
  void begin_large_merge() {
    ASSERT_EQ(driver.status(client, Merge{Key::of("OLD"), Key::of("DOC")}), Status::ok);
    ASSERT_FALSE(driver.outcome().merging.empty());
  }

  CountingStore store;
  Driver driver{{.max_atomic_output = kBound, .entry_output_for_writes = kBound}, &store};
  Client client = driver.open();
};

TEST_F(HiddenWork, AShortGroupIsWeighedByWhatItPads) {
  Atomic group;
  for (int64_t number = 0; number < 17; ++number)
    group.updates.emplace_back(SetExtract{Key::of("NEW", number), "x", 1'000'000, 1'000'000});
  ASSERT_EQ(driver.status(client, group), Status::limit);
  EXPECT_GE(weight_of(group), kBound);
}

TEST_F(HiddenWork, AShortGroupIsWeighedByTheValuesThatItTests) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (int64_t number = 0; number < 7; ++number)
    group.conditions.push_back({document(number), larch::Test::has_value});
  ASSERT_EQ(driver.status(client, group), Status::ok);
  EXPECT_GE(weight_of(group), 7 * kDocumentBytes);
}

TEST_F(HiddenWork, ConditionsOfExistenceReadABoundedAmount) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (int64_t number = 0; number < kDocuments; ++number)
    group.conditions.push_back({document(number), larch::Test::exists});
  EXPECT_LE(bytes_passed_by(group), 2 * kBound);
}

TEST_F(HiddenWork, AConditionOnAListOfChildrenReadsABoundedAmount) {
  const Page children{.root = Key::of("DOC"), .values = false};
  const Atomic group{.conditions = {same_answer(children, driver.machine().read({}, children))},
                     .updates = {Set{Key::of("COUNT"), "64"}}};
  EXPECT_LE(bytes_passed_by(group), 2 * kBound);
}

TEST_F(HiddenWork, AGroupsUpdatesReadABoundedAmount) {
  Atomic group;
  for (int64_t number = 0; number < kDocuments; ++number)
    group.updates.emplace_back(Increment{document(number)});
  EXPECT_EQ(driver.status(client, group), Status::limit);
}

TEST_F(HiddenWork, ConditionsThatTheLeaderHasTestedAreNotRead) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (int64_t number = 0; number < kDocuments; ++number)
    group.conditions.push_back({document(number), larch::Test::exists});
  Advice advice{std::vector(kDocuments, Finding::holds)};
  advice.findings.front() = Finding::unknown;
  store.bytes_passed = 0;
  driver.apply({{kAttachment, Advised{client.request(group), advice}}});
  EXPECT_TRUE(driver.receive(client).value().ok());
  EXPECT_EQ(store.bytes_passed, kDocumentBytes);
}

// As when a write has overtaken its scout. The library sends it again.
TEST_F(HiddenWork, ALegalGroupWithoutFindingsOnlyWaitsForThem) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (int64_t number = 0; number < kDocuments; ++number)
    group.conditions.push_back({document(number), larch::Test::exists});
  ASSERT_EQ(driver.status(client, group), Status::retry);
  driver.apply({{kAttachment, Advised{client.request(group), {std::vector(kDocuments, Finding::holds)}}}});
  EXPECT_TRUE(driver.receive(client).value().ok());
}

// Left to itself, the applying thread would stop before it came to that limit, at every try.
TEST_F(HiddenWork, AScoutFindsThatAGroupReadsTooMuch) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (const larch::Test test : {larch::Test::exists, larch::Test::has_value}) {
    for (int64_t number = 0; number < kDocuments; ++number)
      group.conditions.push_back({document(number), test});
  }
  Advice advice;
  const Report report = driver.machine().scout({group}, 1);
  for (const Report::OfCondition& condition : report.conditions) advice.findings.push_back(condition.finding);
  driver.apply({{kAttachment, Advised{client.request(group), advice}}});
  EXPECT_EQ(driver.receive(client).value().status, Status::limit);
}

// It comes by no attachment.
TEST_F(HiddenWork, ARecoveredDepositIsDroppedAtItsFirstLongValue) {
  Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
  for (int64_t number = 0; number < 7; ++number)
    group.conditions.push_back({document(number), larch::Test::exists});
  store.bytes_passed = 0;
  driver.apply({{{}, client.request(group)}});
  EXPECT_EQ(store.bytes_passed, kDocumentBytes);
  EXPECT_EQ(driver.receive(client).value().status, Status::retry);
  EXPECT_EQ(driver.status(client, group), Status::ok);
}

TEST_F(HiddenWork, ButNoDepositIsDroppedThatCouldHaveBeenTold) {
  const size_t most = 64 << 10;
  for (const larch::Test test : {larch::Test::exists, larch::Test::has_value}) {
    for (const size_t bytes : {most, most + 1}) {
      driver.call(client, Set{document(0), std::string(bytes, 'd')});
      const wire::Request request =
          client.request(Atomic{{{document(0), test}}, {Set{Key::of("SEEN"), "1"}}});
      EXPECT_EQ(driver.machine().preview(request).has_value(), bytes == most);
      driver.apply({{{}, request}});
      EXPECT_EQ(driver.receive(client).value().status, bytes == most ? Status::ok : Status::retry);
    }
  }
}

TEST_F(HiddenWork, AnImpatientScoutSoonGivesUp) {
  const Page children{.root = Key::of("DOC"), .values = false};
  const Atomic group{.conditions = {same_answer(children, driver.machine().read({}, children))}};
  store.bytes_passed = 0;
  EXPECT_TRUE(driver.machine().scout({.command = group, .patience = kDocumentBytes}, 1).gave_up);
  EXPECT_LE(store.bytes_passed, 2 * kDocumentBytes);
  EXPECT_EQ(driver.machine().scout({group}, 1).conditions.at(0).finding, Finding::holds);
}

TEST_F(HiddenWork, AShortSetIsWeighedByWhatItCopiesForEachMerge) {
  begin_large_merge();
  ASSERT_EQ(driver.status(client, Merge{Key::of("OLDER"), Key::of("DOC")}), Status::ok);
  const Set set{document(kDocuments - 1), "short"};
  EXPECT_TRUE(needs_scout(set, driver.outcome().merging));
  EXPECT_GE(weight_of(set), 2 * kDocumentBytes);
  EXPECT_GE(weight_of(Set{Key::of("OLD", 9), "short"}), kDocumentBytes);
  driver.call(client, set);
  EXPECT_EQ(weight_of(set), 0U);
}

TEST_F(HiddenWork, OnlyAFewMergesShareASource) {
  const auto merge_to = [&](int64_t copy) {
    return driver.status(client, Merge{Key::of("OLD", copy), Key::of("DOC")});
  };
  for (int64_t copy = 0; copy < 8; ++copy) ASSERT_EQ(merge_to(copy), Status::ok);
  EXPECT_EQ(merge_to(8), Status::retry);
}

TEST(OldEntries, ReadAnyAmountByCursorsAndUpdates) {
  Driver driver({.max_atomic_output = 100});
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client client = driver.open();
  const Key document = Key::of("DOC");
  driver.call(client, Set{document, std::string(1000, 'd')});
  EXPECT_EQ(driver.status(client, Atomic{{{document, larch::Test::exists}}, {Increment{document}}}),
            Status::ok);
}

// A leader of that release may have told it.
TEST(OldEntries, RecoverADepositThatReadsMuch) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client client = driver.open();
  const Key document = Key::of("DOC");
  driver.call(client, Set{document, std::string(kMaxValueBytes, 'd')});
  driver.apply({{{}, client.request(Atomic{{{document, larch::Test::has_value}}, {Zkill{document}}})}});
  EXPECT_TRUE(driver.receive(client).value().ok());
}

}  // namespace
}  // namespace larch::state
