#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <thread>

#include "state/views/verify_marks.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/files/stop.h"
#include "storage/rocks/compactor.h"
#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

using Rows = std::map<std::string, std::string>;
using state::Changes;

constexpr StoreOptions kTiny{.memory_bytes = 8 << 20,
                             .create = true,
                             .most_point_deletes = 20,
                             .most_gaps = 6,
                             .least_runs_on_trails = 8,
                             .most_skips = 32,
                             .bytes_worth_reclaiming = 1000};

std::string row_key(uint64_t number) { return fmt::format("K{:08}", number) + '\0'; }
Span span_of(uint64_t first, uint64_t end) { return {row_key(first), row_key(end)}; }

Changes sets(uint64_t first, uint64_t end, const std::optional<std::string>& value) {
  Changes changes;
  for (uint64_t number = first; number < end; ++number) changes.nodes[row_key(number)] = value;
  return changes;
}

class RandomUse {
 public:
  static constexpr uint64_t kKeys = 1500;
  explicit RandomUse(uint64_t seed) : random_(seed) {}

  uint64_t below(uint64_t end) { return random_() % end; }

  Changes change(Rows& model) {
    Changes changes;
    // Some kills follow closely on each other, as a queue's do.
    for (uint64_t kills = below(4) == 0 ? 1 + below(5) : 0, end = below(kKeys); kills > 0; --kills) {
      const uint64_t first = below(4) == 0 ? below(kKeys) : end + below(3);
      end = first + below(kills == 1 ? 600 : 8);
      const Span span = span_of(first, end);
      changes.cleared.push_back(span);
      model.erase(model.lower_bound(span.begin), model.lower_bound(span.end));
    }
    for (uint64_t runs = below(3); runs > 0; --runs) {
      const uint64_t first = below(kKeys);
      const auto value = below(2) == 0 ? std::optional(std::to_string(random_())) : std::nullopt;
      for (auto& node : sets(first, first + (below(2) == 0 ? 1 : below(300)), value).nodes) {
        changes.nodes[node.first] = value;
        value ? void(model[node.first] = *value) : void(model.erase(node.first));
      }
    }
    return changes;
  }

  void scout(RocksStore& store, const Rows& model) {
    const Span span{position(), position()};
    Walker scout{span, store.scout(span)};
    for (int moves = 0; moves < 20; ++moves) move(scout, model);
  }

  // Cursors take turns, as they do under a merge.
  void compare(Reader& reader, const Rows& model) {
    const std::string key = row_key(below(kKeys));
    EXPECT_EQ(reader.get(key), model.contains(key) ? std::optional(model.at(key)) : std::nullopt);
    std::array<Walker, 4> walkers = {walker(reader), walker(reader), walker(reader), walker(reader)};
    for (int moves = 0; moves < 40; ++moves) move(walkers.at(below(walkers.size())), model);
  }

 private:
  struct Walker {
    Span span;
    std::unique_ptr<Cursor> cursor;
    std::optional<std::string> at;
  };

  std::string position() { return (row_key(below(kKeys)) + '\0').substr(0, 9 + below(3)); }

  Walker walker(Reader& reader) {
    const Span span = below(2) == 0 ? Span{"", "\x7f"} : Span{position(), position()};
    return {span, reader.cursor(span)};
  }

  void move(Walker& walker, const Rows& model) {
    const bool step = walker.at && below(4) != 0;
    const bool forward = below(2) == 0;
    const std::string from = step ? *walker.at + std::string(forward ? 1 : 0, '\0') : position();
    auto expected =
        model.lower_bound(forward ? std::max(from, walker.span.begin) : std::min(from, walker.span.end));
    if (!forward) expected = expected == model.begin() ? model.end() : std::prev(expected);
    Cursor& cursor = *walker.cursor;
    const bool found = forward ? (step ? cursor.next() : cursor.seek(from))
                               : (step ? cursor.previous() : cursor.seek_before(from));
    walker.at.reset();
    ASSERT_EQ(found, expected != model.end() && walker.span.contains(expected->first));
    if (!found) return;
    ASSERT_EQ(cursor.key(), expected->first);
    ASSERT_EQ(cursor.value(), expected->second);
    walker.at = expected->first;
  }

  std::mt19937_64 random_;
};

TEST(Store, AgreesWithAMapThroughKillsFlushesPinsAndRestarts) {
  for (uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const Scratch scratch;
    RandomUse use(seed);
    Rows model;
    for (int start = 0; start < 2; ++start) {
      StoreOptions options = kTiny;
      options.page_cache = seed != 1;
      RocksStore store(scratch / "store", options);
      std::pair<std::shared_ptr<Reader>, Rows> pinned{store.pin(state::Grip::walk), model};
      for (int step = 0; step < 300 && !HasFailure(); ++step) {
        store.write(use.change(model));
        if (use.below(3) == 0) store.wait_for_chores();
        if (use.below(60) == 0) store.start_flush();
        if (use.below(30) == 0) pinned = {store.pin(state::Grip::walk), model};
        if (use.below(2) == 0) use.scout(store, model);
        use.compare(store, model);
        use.compare(*pinned.first, pinned.second);
      }
    }
  }
}

// The token moves about among deleted keys in single writes, so every view holds it exactly once.
TEST(Store, AKeySetInAGapIsNeverSkippedByARacingReader) {
  const Scratch scratch;
  RocksStore store(scratch / "store", kTiny);
  constexpr uint64_t kKeys = 400;
  store.write(sets(0, kKeys, std::nullopt));
  store.write(sets(0, 1, "token"));
  std::atomic<uint64_t> reads = 0;
  const auto read = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++reads) {
      const std::shared_ptr<Reader> pinned = store.pin(state::Grip::walk);
      const auto cursor = reads % 3 == 0 ? store.scout(span_of(0, kKeys))
                                         : (reads % 2 == 0 ? *pinned : store).cursor(span_of(0, kKeys));
      EXPECT_TRUE(cursor->seek("") && !cursor->next());
      EXPECT_TRUE(cursor->seek_before("L") && !cursor->previous());
    }
  };
  const std::array<std::jthread, 2> readers = {std::jthread(read), std::jthread(read)};
  std::mt19937_64 random(1);
  for (uint64_t token = 0, moves = 0; (reads < 5000 || moves < 5000) && !HasFailure(); ++moves) {
    Changes changes = sets(token, token + 1, std::nullopt);
    token = random() % kKeys;
    changes.nodes[row_key(token)] = "token";
    store.write(changes);
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 50));
  }
}

// Tables below level 0 are opened only when a walk reaches them, long after the view was pinned.
TEST(Store, APinnedViewCrossesRangeDeletesThatLieInLowerLevels) {
  const Scratch scratch;
  StoreOptions options = kTiny;
  options.bytes_worth_reclaiming = UINT64_MAX;
  RocksStore store(scratch / "store", options);
  constexpr uint64_t kKeys = 4000;
  constexpr uint64_t kKilledEachRound = 50;
  std::mt19937_64 random(1);
  for (uint64_t number = 0; number < kKeys; ++number) {
    std::string incompressible(4096, '\0');
    std::generate(incompressible.begin(), incompressible.end(), std::ref(random));
    store.write(sets(number, number + 1, incompressible));
  }
  for (uint64_t round = 1; round <= 16; ++round) {
    store.write({.cleared = {span_of(round * 200, round * 200 + kKilledEachRound)}});
    store.checkpoint(scratch / std::to_string(round));  // Waits for a flush.
    const std::shared_ptr<Reader> pinned = store.pin(state::Grip::walk);
    std::vector<std::string> over_freed_memory;
    for (size_t size = 16; size < 2000; ++size) over_freed_memory.emplace_back(size % 256, 'x');
    const auto cursor = pinned->cursor(span_of(0, kKeys));
    uint64_t count = 0;
    for (bool found = cursor->seek(""); found; found = cursor->next()) ++count;
    EXPECT_EQ(count, kKeys - round * kKilledEachRound);
  }
}

TEST(Store, LearnsAQueuesHeadWithoutBeingRead) {
  const Scratch scratch;
  RocksStore store(scratch / "store", {.create = true});
  store.write(sets(0, 5000, "job"));
  for (uint64_t head = 0; head < 4000; ++head) store.write(sets(head, head + 1, std::nullopt));
  store.wait_for_chores();
  EXPECT_EQ(store.counters().at("gaps"), 1);
  const auto cursor = store.cursor(span_of(0, 5000));
  ASSERT_TRUE(cursor->seek(""));
  EXPECT_EQ(cursor->key(), row_key(4000));
}

TEST(Store, GivesBackTheSpaceOfAKilledSubtree) {
  const Scratch scratch;
  RocksStore store(scratch / "store", kTiny);
  store.write(sets(0, 50000, "value"));
  store.checkpoint(scratch / "waits-for-a-flush");
  const uint64_t before = store.counters().at("file_bytes");
  store.write({.cleared = {span_of(1, 50000)}});
  store.wait_for_chores();
  EXPECT_LT(store.counters().at("file_bytes"), before / 20);
  EXPECT_EQ(store.get(row_key(0)), "value");
}

TEST(Store, OneWriteDeletesABoundedNumberOfKeysHoweverManySubtreesItKills) {
  const Scratch scratch;
  RocksStore store(scratch / "store", {.create = true});
  constexpr uint64_t kSubtrees = 400;
  constexpr uint64_t kNodes = 900;
  store.write(sets(0, kSubtrees * kNodes, ""));
  Changes kills;
  for (uint64_t first = 0; first < kSubtrees * kNodes; first += kNodes)
    kills.cleared.push_back(span_of(first + 1, first + kNodes));
  store.write(kills);
  EXPECT_LT(store.counters().at("keys_killed_one_by_one"), 25'000);
  uint64_t left = 0;
  const auto cursor = store.cursor(span_of(0, kSubtrees * kNodes));
  for (bool found = cursor->seek(""); found; found = cursor->next())
    EXPECT_EQ(cursor->key(), row_key(left++ * kNodes));
  EXPECT_EQ(left, kSubtrees);
}

TEST(Store, AKillDoesNotCrawlOverTheDeletedKeysInItsSubtree) {
  const Scratch scratch;
  RocksStore store(scratch / "store", {.create = true, .most_gaps = 1});
  Changes survivors = sets(0, 200'000, std::nullopt);
  for (uint64_t number = 0; number < 200'000; number += 1000)
    survivors.nodes[row_key(number)] = "left behind";
  store.write(survivors);
  store.write({.cleared = {span_of(0, 200'000)}});
  EXPECT_LT(store.counters().at("keys_killed_one_by_one"), 200);
  EXPECT_FALSE(store.cursor(span_of(0, 200'000))->seek(""));
}

TEST(Store, GivesBackTheSpaceOfSmallKillsWhileTheDiskIsShort) {
  const Scratch scratch;
  RocksStore store(scratch / "store", {.create = true});
  const auto write_all = [&](const std::optional<std::string>& value) {
    Changes changes;
    for (int64_t node = 0; node < 20'000; ++node) changes.nodes[Key::of("OLD", node).bytes] = value;
    store.write(changes);
  };
  write_all("value");
  store.checkpoint(scratch / "waits-for-a-flush");
  const uint64_t before = store.space().stored;
  store.set_short_of_space(true);
  write_all(std::nullopt);
  store.free_space();
  store.wait_for_chores();
  EXPECT_LT(store.space().stored, before / 10);
}

TEST(Store, AScratchSubtreeComesAndGoesWithoutMakingATable) {
  const Scratch scratch;
  RocksStore store(scratch / "store", {.create = true});
  store.write(sets(0, 3000, "scratch"));
  store.write({.cleared = {span_of(0, 3000)}});
  EXPECT_EQ(store.counters().at("keys_killed_one_by_one"), 3000);
}

TEST(Store, LearnsAQueuesHeadAgainAfterARestartWithoutBeingRead) {
  const Scratch scratch;
  {
    RocksStore store(scratch / "store", {.create = true});
    store.write(sets(0, 5000, "job"));
    store.write(sets(0, 4000, std::nullopt));
    store.wait_for_chores();
    store.write(sets(3000, 3001, "late"));
  }
  RocksStore store(scratch / "store", {});
  store.wait_for_chores();
  EXPECT_EQ(store.counters().at("gaps"), 2);
  const auto cursor = store.cursor(span_of(0, 5000));
  ASSERT_TRUE(cursor->seek(""));
  EXPECT_EQ(cursor->key(), row_key(3000));
}

TEST(Store, GivesBackTheSpaceOfAKillThatARestartInterrupted) {
  const Scratch scratch;
  RocksStore(scratch / "store", kTiny).write(sets(0, 50000, "value"));
  uint64_t before = 0;
  {
    Engine engine(scratch / "store", kTiny);
    before = engine.counters().at("file_bytes");
    rocksdb::WriteBatch batch;
    Compactor::delete_range(span_of(1, 50000), batch);
    engine.write(batch);
  }
  RocksStore store(scratch / "store", kTiny);
  store.wait_for_chores();
  EXPECT_LT(store.counters().at("file_bytes"), before / 20);
  EXPECT_EQ(store.get(row_key(0)), "value");
}

TEST(Store, ViewsThatHoldTooMuchMemoryAreRevokedOldestFirst) {
  const Scratch scratch;
  RocksStore store(scratch / "store", kTiny);
  std::vector<std::shared_ptr<Reader>> views;
  std::unique_ptr<Cursor> oldest_cursor;
  for (int round = 0; round < 40; ++round) {
    store.write(sets(0, 500, std::string(1000, static_cast<char>('0' + round))));
    views.push_back(store.pin(state::Grip::walk));
    if (round == 0) oldest_cursor = views[0]->cursor(span_of(0, 500));
    store.checkpoint(scratch / std::to_string(round));  // Waits for a flush.
  }
  EXPECT_LT(store.counters().at("memtable_bytes"), kTiny.memory_bytes);
  EXPECT_THROW(views[0]->get(row_key(0)), Error);
  EXPECT_THROW(oldest_cursor->seek(""), Error);
  for (const int round : {37, 38, 39}) {
    EXPECT_EQ(views[round]->get(row_key(0)), std::string(1000, static_cast<char>('0' + round)));
  }
}

TEST(Store, AVerifyOutlastsTheWalksThatBeginAfterIt) {
  const Scratch scratch;
  RocksStore store(scratch / "store", kTiny);
  state::VerifyMarks marks;
  std::vector<std::string> digests;
  std::vector<std::shared_ptr<Reader>> walks;
  for (int round = 0; round < 40; ++round) {
    store.write(sets(0, 500, std::string(1000, static_cast<char>('0' + round))));
    if (round < 3) {
      marks.add({digests.size()}, store, {});
      digests.push_back(state::digest_of(store));
    }
    walks.push_back(store.pin(state::Grip::walk));
    store.checkpoint(scratch / std::to_string(round));  // Waits for a flush.
  }
  EXPECT_LT(store.counters().at("memtable_bytes"), kTiny.memory_bytes);
  EXPECT_THROW(walks[3]->get(row_key(0)), Error);
  EXPECT_EQ(marks.take_digest_job({0})(), digests[0]);
  EXPECT_THROW(marks.take_digest_job({1})(), Error) << "verifies can't hold any amount of memory either";
  EXPECT_EQ(marks.take_digest_job({2})(), digests[2]);
}

TEST(Store, CountsAWriteAsDurableOnlyOnceItIsFlushed) {
  const Scratch scratch;
  RocksStore store(scratch / "store", kTiny);
  store.write({.bookmark = {Index{7}, "seven"}});
  EXPECT_EQ(store.durable_index(), Index{});
  store.start_flush();
  store.write({.bookmark = {Index{8}, "eight"}});
  while (!store.durable_index()) std::this_thread::yield();
  EXPECT_EQ(store.durable_index(), Index{7});
  store.checkpoint(scratch / "copy");
  EXPECT_EQ(describe_checkpoint(scratch / "copy").bookmark.consensus, "eight");
}

TEST(Store, AFlushAskedOfAnEngineThatIsBehindIsNoDiskError) {
  const Scratch scratch;
  Engine engine(scratch / "store", kTiny);
  engine.check(engine.db().PauseBackgroundWork());
  rocksdb::WriteOptions impatient;
  impatient.disableWAL = impatient.no_slowdown = true;
  uint64_t stopped = 0;
  while (stopped == 0) {
    while (!engine.db().Put(impatient, row_key(1), "value").ok()) std::this_thread::yield();
    engine.start_flush();
    engine.db().GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &stopped);
  }
  engine.start_flush();
  engine.check(engine.db().ContinueBackgroundWork());
  EXPECT_TRUE(engine.db().Flush({}).ok());
}

TEST(StoreDeathTest, ACrashGoesBackToTheEndOfAWrite) {
  const DeathScratch scratch;
  const auto write_and_crash = [&] {
    RocksStore store(scratch / "store", kTiny);
    for (uint64_t index = 1; store.durable_index() < Index{1000}; ++index) {
      Changes changes = sets(0, 20, std::to_string(index));
      changes.bookmark.index = Index{index};
      store.write(changes);
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(write_and_crash(), testing::ExitedWithCode(0), "");
  RocksStore store(scratch / "store", {});
  EXPECT_GE(store.bookmark().index, Index{1000});
  EXPECT_EQ(store.get(row_key(0)), std::to_string(store.bookmark().index.value));
  EXPECT_EQ(store.get(row_key(19)), store.get(row_key(0)));
}

TEST(StoreDeathTest, ADamagedBlockStopsTheProcessAndTheNextStartKnows) {
  const DeathScratch scratch;
  const auto read_damage = [&] {
    RocksStore(scratch / "store", kTiny).write(sets(0, 20000, "value"));
    const Path table = files_ending(scratch / "store", ".sst").at(0);
    std::filesystem::remove(files_ending(scratch / "store", ".parity").at(0));
    flip_byte(table, std::filesystem::file_size(table) / 3);
    RocksStore store(scratch / "store", {});
    const auto cursor = store.cursor(span_of(0, 20000));
    for (bool found = cursor->seek(""); found;) found = cursor->next();
  };
  EXPECT_EXIT(read_damage(), testing::ExitedWithCode(kDiskFailureExitCode), "damaged.*checksum");
  EXPECT_THROW(RocksStore(scratch / "store", {}), Damaged);
}

}  // namespace
}  // namespace larch::storage
