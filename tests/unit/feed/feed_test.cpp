#include <fcntl.h>
#include <gmock/gmock.h>

#include <latch>
#include <random>

#include "feed/kept/keeper.h"
#include "feed/kept/pages.h"
#include "feed/subscriber.h"
#include "recovery/log/change_archive.h"
#include "support/known_issue.h"
#include "tree/map_reader.h"
#include "unit/storage/scratch.h"

namespace larch::feed {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kChangesInEntry = 6;

Position end_of(uint64_t entry, uint64_t epoch = 0) {
  return {epoch, {{entry}}, static_cast<uint32_t>(entry + 1000 * epoch)};
}

// One transaction in three pieces, which sets nodes of ^A and ^B in turn.
Batch batch_of(uint64_t entry, uint64_t epoch = 0, size_t value_bytes = 1) {
  Batch batch{{entry}, {entry}};
  Piece piece{end_of(entry, epoch), {}, {}, {1}, "who"};
  for (uint64_t number = 0; number < kChangesInEntry;) {
    std::string changes;
    for (const char* global : {"A", "B"}) {
      ++number;
      changes += codec::encode(NodeChange{number, Cause::set, Key::of(global, entry, number).bytes,
                                          std::string(value_bytes, 'v')});
    }
    piece.through.place = {{entry}, 1, number < kChangesInEntry ? number : Place::kAllChanges};
    piece.changes = changes;
    batch.pieces += codec::encode(piece);
  }
  batch.pieces += codec::encode(Piece{end_of(entry, epoch)});
  return batch;
}

struct Server {
  void apply(uint64_t first, uint64_t last, uint64_t epoch = 0, size_t value_bytes = 1) {
    files.begin_after({{first - 1}});
    for (uint64_t entry = first; entry <= last; ++entry) {
      batch_of(entry, epoch, value_bytes).for_each_piece([this](const Piece& piece) {
        files.add(piece);
        files.write();
      });
    }
  }
  void damage_middle_of_file_with(uint64_t entry) const {
    const storage::File file(files.around({{entry}})->path, O_RDWR);
    file.write(file.size() / 2, "damage");
  }

  storage::Scratch folder;
  Files files{folder.path()};
  Pages pages{files};
  bool is_up = true;
};

Place reach_after(const Keeper& keeper, uint64_t entry) {
  return recovery::search_changes(keeper.files(), {{entry}}, {{1000}}, {}, {});
}

TEST(KeptChanges, HaveNoGapThoughTheyComeFasterThanTheyAreWritten) {
  constexpr uint64_t kEntries = 50;  // Of 6 MiB.
  const storage::Scratch folder;
  std::latch has_stalled(1);
  std::latch may_go_on(1);
  Keeper keeper(folder.path(), [&](uint64_t /*taken*/) {
    if (!has_stalled.try_wait()) has_stalled.count_down();
    may_go_on.wait();
    return UINT64_MAX;
  });
  keeper.add(batch_of(1));
  has_stalled.wait();
  std::atomic<uint64_t> entry = 2;
  std::jthread applier([&] {
    for (; entry <= kEntries; ++entry) keeper.add(batch_of(entry, 0, 1 << 20));
  });
  for (uint64_t before = 0; !keeper.room_left() || std::exchange(before, entry) != entry;)
    std::this_thread::sleep_for(200ms);
  EXPECT_LT(entry, kEntries);
  may_go_on.count_down();
  applier.join();
  keeper.settle();
  EXPECT_EQ(reach_after(keeper, 0), Place{{kEntries}});
}

TEST(KeptChanges, HaveNoGapAfterADiskWasFull) {
  const storage::Scratch folder;
  std::atomic<bool> has_failed = false;
  Keeper keeper(folder.path(), [&](uint64_t /*taken*/) {
    if (!has_failed.exchange(true)) throw std::system_error(ENOSPC, std::generic_category());
    return UINT64_MAX;
  });
  for (uint64_t entry = 1; entry <= 3; ++entry) keeper.add(batch_of(entry, 0, Piece::kFullBytes));
  keeper.settle();
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(reach_after(keeper, 0), Place{{3}});
}

TEST(KeptChanges, APieceOutOfOrderLeavesAGapAndStopsNoServer) {
  const storage::Scratch folder;
  Keeper keeper(folder.path(), [](uint64_t /*taken*/) { return UINT64_MAX; });
  for (uint64_t entry = 1; entry <= 4; ++entry) {
    Batch batch = batch_of(entry);
    if (entry == 2) batch.pieces.insert(0, batch_of(1).pieces);
    keeper.add(std::move(batch));
  }
  keeper.settle();
  EXPECT_EQ(reach_after(keeper, 0), Place{{1}});
  EXPECT_EQ(reach_after(keeper, 2), Place{{4}});
}

TEST(KeptChanges, GrowOldByTheTimeThatPassesAndNotByTheTimeOfDay) {
  Server server;
  server.apply(1, 2);
  server.apply(3, 4);
  const storage::Path oldest = server.files.around({{1}})->path;
  last_write_time(oldest, last_write_time(oldest) - 48h);
  Files restarted(server.folder.path());
  restarted.trim(UINT64_MAX, 30h, BootClock::now() + 29h);
  EXPECT_TRUE(exists(oldest));
  restarted.trim(UINT64_MAX, 30h, BootClock::now() + 31h);
  EXPECT_FALSE(exists(oldest));
}

class FeedTest : public testing::Test {
 protected:
  std::vector<Change> read(Subscriber::Options options, size_t most = SIZE_MAX) {
    if (options.roots.empty()) options.roots.emplace_back();
    options.patience = 15s;
    Subscriber subscriber(std::move(options));
    std::vector<Change> changes;
    for (Instant now; !subscriber.has_ended() && changes.size() < most && now < Instant(10min);) {
      if (std::optional<Change> change = subscriber.take()) {
        changes.push_back(*std::move(change));
        continue;
      }
      now = std::max(now, subscriber.next_poll());
      const std::optional<wire::WantChanges> wish = subscriber.poll(now);
      if (wish && !wish->server) subscriber.on_page(now, {.tag = wish->tag, .servers = {{1}, {2}}});
      Server* server = wish && wish->server ? &servers_.at(wish->server.value - 1) : nullptr;
      if (server != nullptr && server->is_up)
        subscriber.on_page(now, server->pages.answer(*wish, Pages::Authors::hidden));
    }
    return changes;
  }

  static void expect_entries(const std::vector<Change>& changes, uint64_t first, uint64_t last) {
    ASSERT_EQ(changes.size(), (last - first + 1) * kChangesInEntry);
    for (size_t at = 0; at < changes.size(); ++at) {
      const uint64_t number = 1 + at % kChangesInEntry;
      ASSERT_EQ(changes[at].key, Key::of(at % 2 == 0 ? "A" : "B", first + at / kChangesInEntry, number));
      ASSERT_EQ(changes[at].is_last, number == kChangesInEntry);
    }
  }

  std::array<Server, 2> servers_;
};

TEST(Position, OnlyAWholeOneIsTaken) {
  const std::string text = text_of(end_of(81234, 2));
  EXPECT_EQ(text_of(parse_position(text)), text);
  EXPECT_LT(text_of(end_of(9)), text_of(end_of(10)));
  for (size_t size = 0; size < text.size(); ++size) EXPECT_THROW(parse_position(text.substr(0, size)), Error);
  EXPECT_THROW(parse_position(text + "0"), Error);
}

TEST_F(FeedTest, AReaderMayStopAfterAnyChange) {
  servers_[0].apply(1, 3, 0, 200'000);
  servers_[0].apply(3, 5, 0, 200'000);
  std::vector<Change> all;
  for (Position after = end_of(1); all.size() < 4 * kChangesInEntry; after = all.back().position)
    all.push_back(read({.after = after}, 1).at(0));
  expect_entries(all, 2, 5);
}

TEST(Subscriber, ItsPositionNeverGoesBack) {
  Subscriber subscriber({.roots = {Key()}, .after = end_of(1)});
  auto give = [&, now = Instant()](const Piece& piece) mutable {
    now += 20ms;
    subscriber.on_page(
        now, {.tag = subscriber.poll(now).value().tag, .body = codec::encode(piece), .servers = {{1}}});
  };
  give({});
  give({end_of(8)});
  ASSERT_EQ(subscriber.position().value().place, end_of(8).place);
  const std::string change = codec::encode(NodeChange{1, Cause::set, Key::of("A").bytes});
  give({.through = {0, {{9}, 1, 1}}, .changes = change});  // The rest of its transaction is yet to come.
  EXPECT_EQ(subscriber.position().value().place, end_of(8).place);
}

TEST_F(FeedTest, OneServerFillsTheGapsAndDamageOfAnother) {
  servers_[0].apply(1, 40);
  servers_[0].apply(60, 100);
  servers_[0].damage_middle_of_file_with(10);
  servers_[1].apply(5, 70);
  expect_entries(read({.until = end_of(99)}), 2, 99);
}

TEST_F(FeedTest, AGapOnEveryServerIsAnErrorAndIsNeverPassed) {
  for (Server& server : servers_) {
    server.apply(10, 20);
    server.apply(22, 30);
  }
  for (const uint64_t entry : {5, 15, 20})
    EXPECT_THAT([&] { read({.after = end_of(entry)}); }, ThrowsMessage<Error>(HasSubstr("too old")));
  servers_[1].is_up = false;
  EXPECT_THAT([&] { read({.after = end_of(5)}); },
              ThrowsMessage<Error>(HasSubstr("server 1: it no longer has them; server 2: no answer")));
}

TEST_F(FeedTest, AFollowerWaitsOutAnOutageButNotAPositionThatNoServerKnows) {
  for (Server& server : servers_) server.apply(1, 5);
  expect_entries(read({.after = end_of(3)}), 4, 5);
  EXPECT_THAT([&] { read({.after = end_of(99)}); }, ThrowsMessage<Error>(HasSubstr("has not reached")));
}

TEST_F(FeedTest, NothingOfALostHistoryIsGivenOrGoneOnFrom) {
  consensus::Epochs epochs;
  epochs.begin(consensus::Epoch::Cause::forced_election, {10}, {}, {});
  for (Server& server : servers_) {
    server.apply(1, 20);
    server.pages.set_epochs(epochs);
  }
  servers_[0].apply(25, 30, 1);
  servers_[1].apply(11, 30, 1);
  const std::vector<Change> changes = read({.after = end_of(8), .until = end_of(29, 1)});
  expect_entries(changes, 9, 29);
  for (const Change& change : changes)
    EXPECT_EQ(change.position.epoch == 1, change.position.place.entry > Index{10});
  EXPECT_THAT([&] { read({.after = end_of(11)}); },
              ThrowsMessage<Error>(HasSubstr("epoch 1 goes on from entry 10")));
  const Position anothers{0, {{5}}, 12345};
  EXPECT_THAT([&] { read({.after = anothers}); }, ThrowsMessage<Error>(HasSubstr("another cluster")));
}

TEST_F(FeedTest, AReaderGetsNoByteOfOtherSubtreesOrOfAuthors) {
  servers_[0].apply(1, 3);
  const std::vector<Change> changes = read({{Key::of("A")}, end_of(1), Position{0, {{2}, 1}}});
  ASSERT_EQ(changes.size(), 3U);
  EXPECT_TRUE(!changes[1].is_last && changes[2].is_last);
  const wire::WantChanges wish{.roots = {Key::of("A")}, .after = text_of(end_of(1))};
  EXPECT_THAT(servers_[0].pages.answer(wish, Pages::Authors::hidden).body,
              testing::Not(testing::AnyOf(HasSubstr(Key::of("B").bytes), HasSubstr("who"))));
}

TEST_F(FeedTest, ASearchOfAnArchiveStopsAtAGapOrDamage) {
  Server& archive = servers_[0];
  archive.apply(1, 12);
  archive.apply(11, 20);
  archive.apply(31, 40);
  archive.apply(41, 50);
  size_t found = 0;
  const auto search = [&](uint64_t after, uint64_t through) {
    found = 0;
    return recovery::search_changes(archive.files, {{after}}, {{through}}, {Key::of("B")},
                                    [&](const Piece& /*piece*/) { ++found; });
  };
  EXPECT_EQ(search(5, 15), Place{{15}});
  EXPECT_EQ(found, 30U);
  EXPECT_EQ(search(5, 50), Place{{20}});
  EXPECT_EQ(search(25, 50), Place{{25}});
  EXPECT_EQ(search(30, 50), Place{{50}});
  archive.damage_middle_of_file_with(35);
  EXPECT_LT(search(30, 50), Place{{37}});
}

TEST(Keeper, WhatItKeepsIsBoundedAndEndsWithTheNewest) {
  const storage::Scratch folder;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string value(1 << 20, ' ');
  std::ranges::generate(value, [&] { return static_cast<char>(random()); });
  const std::string changes = codec::encode(NodeChange{1, Cause::set, Key::of("A").bytes, value});
  for (const uint64_t first : {1, 41}) {  // A start trims at once.
    Keeper keeper(folder.path(), [](uint64_t /*kept*/) { return 0; });
    for (uint64_t entry = first; entry <= std::max<uint64_t>(first, 40); ++entry)
      keeper.add({{entry}, {entry}, codec::encode(Piece{.through = end_of(entry), .changes = changes})});
  }
  const Files files(folder.path());
  EXPECT_LE(files.bytes(), 2 * Files::kFileBytes);
  EXPECT_EQ(recovery::search_changes(files, {{38}}, {{41}}, {}, {}), Place{{41}});
}

// A merge's source, which the first thread to read it finds at once, and any other only when it may.
class SlowSource final : public Reader {
 public:
  explicit SlowSource(size_t count) {
    for (size_t number = 0; number < count; ++number) nodes_.emplace(Key::of("S", number).bytes, "");
  }
  std::optional<std::string> get(std::string_view key) override { return reader_.get(key); }
  std::unique_ptr<Cursor> cursor(Span span) override {
    if (first_ == std::thread::id()) first_ = std::this_thread::get_id();
    has_been_read = true;
    if (first_ != std::this_thread::get_id()) may_go_on.wait();
    return reader_.cursor(std::move(span));
  }

  std::latch may_go_on{1};
  std::atomic<bool> has_been_read = false;

 private:
  MapReader::Map nodes_;
  MapReader reader_{nodes_};
  std::thread::id first_;
};

Batch batch_of_merge(uint64_t entry, std::shared_ptr<Reader> source) {
  Piece heading{end_of(entry)};
  heading.through.place = {{entry}, 1, 0};
  return {{entry},
          {entry},
          codec::encode(Piece{end_of(entry)}),
          {{0, codec::encode(heading), Cause::merge, {Key::of("D"), Key::of("S")}, std::move(source)}}};
}

TEST(Keeper, ItShelvesNoMoreThanItsRoom) {
  const storage::Scratch folder;
  const auto huge = std::make_shared<SlowSource>(kMaxCommitUpdates + 1);
  const auto large = std::make_shared<SlowSource>(200'000);
  const auto last = std::make_shared<SlowSource>(1);
  Keeper keeper(folder.path(), [](uint64_t /*taken*/) { return 16 << 20; });
  keeper.add(batch_of_merge(1, huge));
  for (uint64_t entry = 2; entry < 12; ++entry) keeper.add(batch_of_merge(entry, large));
  keeper.add(batch_of_merge(12, last));
  while (last.use_count() > 1) std::this_thread::sleep_for(1ms);
  EXPECT_GT(large.use_count(), 1);
  for (const auto& source : {huge, large}) source->may_go_on.count_down();
}

TEST(Keeper, KnownIssueWritesAreNotSlowedThoughAListingOutlastsTheShelfsRoom) {
  constexpr uint64_t kEntries = 20;  // Of 6 MiB.
  const storage::Scratch folder;
  const auto huge = std::make_shared<SlowSource>(kMaxCommitUpdates + 1);
  const auto last = std::make_shared<SlowSource>(1);
  Keeper keeper(folder.path(), [](uint64_t /*taken*/) { return 16 << 20; });
  keeper.add(batch_of_merge(1, huge));
  for (uint64_t entry = 2; entry < kEntries; ++entry) keeper.add(batch_of(entry, 0, 1 << 20));
  keeper.add(batch_of_merge(kEntries, last));
  last->may_go_on.count_down();
  while (!last->has_been_read) std::this_thread::sleep_for(1ms);  // So all before it has found its place.
  expect_broken(!keeper.room_left());
  huge->may_go_on.count_down();
}

TEST(Keeper, ItTakesAnyAmountWhileAHugeMergeIsListedAndKeepsItAllInOrder) {
  constexpr uint64_t kEntries = 50;  // Of 6 MiB.
  const storage::Scratch folder;
  const auto huge = std::make_shared<SlowSource>(kMaxCommitUpdates + 1);
  const auto small = std::make_shared<SlowSource>(5000);
  Keeper keeper(folder.path(), [](uint64_t /*taken*/) { return UINT64_MAX; });
  keeper.add(batch_of_merge(1, huge));
  keeper.add(batch_of_merge(2, small));
  const Instant deadline = BootClock::now() + 2min;
  for (uint64_t entry = 3; entry <= kEntries && BootClock::now() < deadline; ++entry) {
    keeper.add(batch_of(entry, 0, 1 << 20));
    while (keeper.room_left() && BootClock::now() < deadline) std::this_thread::sleep_for(1ms);
  }
  EXPECT_FALSE(keeper.room_left());
  EXPECT_EQ(small.use_count(), 1);
  EXPECT_EQ(keeper.kept(), 0U);
  for (const auto& source : {huge, small}) source->may_go_on.count_down();
  keeper.settle();
  size_t changes = 0;
  EXPECT_EQ(recovery::search_changes(keeper.files(), {{0}}, {{1000}}, {Key()},
                                     [&](const Piece& piece) {
                                       for_each<NodeChange>(piece.changes,
                                                            [&](const NodeChange& /*change*/) { ++changes; });
                                     }),
            Place{{kEntries}});
  EXPECT_EQ(changes, kMaxCommitUpdates + 1 + 5000 + (kEntries - 2) * kChangesInEntry);
}

}  // namespace
}  // namespace larch::feed
