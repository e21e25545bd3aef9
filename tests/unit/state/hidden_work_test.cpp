#include "driver.h"
#include "state/frozen/conditions.h"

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
    return report.weight + report.of_conditions;
  }
  size_t bytes_passed_by(const Atomic& group) {
    store.bytes_passed = 0;
    EXPECT_EQ(driver.status(client, group), Status::limit);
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

TEST_F(HiddenWork, AGroupsUpdatesReadABoundedAmount) {
  Atomic group;
  for (int64_t number = 0; number < kDocuments; ++number)
    group.updates.emplace_back(Increment{document(number)});
  EXPECT_EQ(driver.status(client, group), Status::limit);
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
  Atomic group;
  for (int64_t number = 0; number < kDocuments; ++number)
    group.conditions.push_back({document(number), larch::Test::exists});
  store.bytes_passed = 0;
  EXPECT_TRUE(driver.machine().scout({.command = group, .patience = kDocumentBytes}, 1).gave_up);
  EXPECT_LE(store.bytes_passed, 2 * kDocumentBytes);
  EXPECT_FALSE(driver.machine().scout({group}, 1).gave_up);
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

TEST(OldEntries, RepeatAReadAsACondition) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  Client client = driver.open();
  const Page children{.root = Key::of("DOC"), .limit = 2};
  const std::string same = codec::encode(RangeCondition::on(children, driver.machine().read({}, children)));
  const Atomic group{{{.test = larch::Test::same_answer, .value = same}}, {Set{Key::of("DOC", 1), "new"}}};
  EXPECT_EQ(driver.status(client, group), Status::ok);
  EXPECT_EQ(driver.status(client, group), Status::condition_failed);
  driver.apply({{kAttachment, RaiseFormat{kFormat6}}});
  EXPECT_EQ(driver.status(client, group), Status::invalid);
}

TEST(OldEntries, WaitForALeadersFindingsAndThenTrustThem) {
  Driver driver({.max_atomic_output = 100});
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  Client client = driver.open();
  const Key document = Key::of("DOC");
  driver.call(client, Set{document, std::string(1000, 'd')});
  const Atomic group{{{document, larch::Test::exists}}, {Set{Key::of("SEEN"), "1"}}};
  EXPECT_EQ(driver.status(client, group), Status::retry);
  for (const auto& [finding, status] :
       {std::pair(Finding::holds, Status::ok), std::pair(Finding::fails, Status::condition_failed),
        std::pair(Finding::too_much, Status::limit)}) {
    driver.apply({{kAttachment, Advised{client.request(group), {{finding}}}}});
    EXPECT_EQ(driver.receive(client).value().status, status);
  }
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

TEST(Purge, AReadPassesVeryManyOfItsKillsOnlyIfItMay) {
  CountingStore store;
  Driver driver({}, &store);
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  Client client = driver.open();
  for (const bool kills : {false, true}) {
    driver.finish_merges();
    Commit commit;
    for (int64_t node = 0; node < 20'000; ++node)
      commit.updates.push_back(kills ? Update(Kill{Key::of("Q", node)}) : Set{Key::of("Q", node), "x"});
    for (const Command& request : in_parts(std::move(commit)))
      ASSERT_EQ(driver.status(client, request), Status::ok);
  }
  store.bytes_passed = 0;
  const Order head{Key::of("Q", "")};
  EXPECT_EQ(driver.machine().read({}, head, Machine::Kills::few).status, Status::retry);
  EXPECT_LT(store.bytes_passed, 10'000U);
  EXPECT_EQ(driver.machine().read({}, head), Result{});
}

}  // namespace
}  // namespace larch::state
