#include "storage/data_folder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/codec.h"
#include "base/file.h"
#include "storage/borrowing.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/checkpoint/mending.h"
#include "storage/files/sealed.h"
#include "storage/files/stop.h"
#include "storage/rocks/companion.h"
#include "storage/rocks/stopping_file_system.h"
#include "unit/storage/failed_write_back.h"
#include "unit/storage/scratch.h"
#include "unit/storage/sync_hook.h"

namespace larch::storage {
namespace {

namespace fs = std::filesystem;
using consensus::Recovered;
using consensus::Witness;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct LaggingCompanion final : Companion {
  uint64_t added() const override { return last_added; }
  uint64_t kept() const override { return last_kept; }
  void sync() override {
    last_synced = last_kept.load();
    if (on_sync) on_sync();
  }

  std::function<void()> on_sync;
  std::atomic<uint64_t> last_added = 0;
  std::atomic<uint64_t> last_kept = 0;
  std::atomic<uint64_t> last_synced = 0;
};

class DataFolderTest : public testing::Test {
 protected:
  Path path() const { return scratch_ / "data"; }
  void form() { DataFolder::form(path(), identity_, founders_); }
  DataFolder open() { return open(identity_); }
  DataFolder open(const Identity& identity) {
    return {path(), identity, {.witness_folder = scratch_.path()}};
  }
  state::Changes changes_at(uint64_t index) const {
    const consensus::SnapshotPosition position{Index{index}, Term{1}, founders_};
    return {.nodes = {{"key", std::to_string(index)}}, .bookmark = {position.index, codec::encode(position)}};
  }
  std::set<Path> stores() const {
    std::set<Path> found;
    for (const Path& each : fs::directory_iterator(path())) {
      if (each.filename().string().starts_with("store-")) found.insert(each);
    }
    return found;
  }
  // The companion keeps only the first of three entries.
  void flush_twice_past(LaggingCompanion& companion, RocksStore& store) const {
    companion.last_kept = 1;
    store.set_companion(&companion);
    for (uint64_t index = 1; index <= 3; ++index) {
      store.write(changes_at(companion.last_added = index));
      store.checkpoint(scratch_ / std::to_string(index));
    }
    store.set_companion(nullptr);
  }
  void expect_empty_and_bad() {
    for (int start = 0; start < 2; ++start) {
      DataFolder folder = open();
      const Recovered recovered = folder.take_recovered();
      EXPECT_TRUE(recovered.hard_state.known_bad);
      EXPECT_TRUE(recovered.entries.empty());
      EXPECT_EQ(folder.store()->get("key"), std::nullopt);
    }
  }
  Recovered expect_log_without_store(bool is_lost) {
    Recovered recovered;
    for (int start = 0; start < 2; ++start) {
      DataFolder folder = open();
      recovered = folder.take_recovered();
      EXPECT_FALSE(recovered.known_bad || recovered.hard_state.known_bad);
      EXPECT_EQ(recovered.store_is_lost, is_lost);
      EXPECT_EQ(folder.store()->get("key"), std::nullopt);
    }
    EXPECT_TRUE(fs::exists(path() / "damaged/store-00000001"));
    EXPECT_FALSE(fs::exists(path() / "damaged/log") || fs::exists(path() / "damaged/REPLACED"));
    return recovered;
  }

  Scratch scratch_;
  Identity identity_{"cluster", ServerId{1}};
  consensus::Membership founders_{{{ServerId{1}, "a:1"}, {ServerId{2}, "b:1"}}};
};

TEST_F(DataFolderTest, AFormedFolderNamesItsFoundersAndIsNeverFormedAgain) {
  form();
  const Recovered recovered = open().take_recovered();
  EXPECT_FALSE(recovered.known_bad || recovered.hard_state.known_bad);
  EXPECT_EQ(recovered.memberships.at(0).membership, founders_);
  EXPECT_THAT([&] { form(); }, ThrowsMessage<std::runtime_error>(HasSubstr("already")));
}

TEST_F(DataFolderTest, AnEmptyFolderNeverFormsACluster) { expect_empty_and_bad(); }

TEST_F(DataFolderTest, KeptLogIsNotSetAsideWhereItWouldTakeTheRoomOfARebuild) {
  form();
  replace_file(path() / "log/000000000000-1-2-5000.kept", "old");
  fs::remove(files_ending(path() / "log", ".log").at(0));
  expect_empty_and_bad();
  EXPECT_THAT(files_ending(path() / "damaged/log", ".kept"), testing::IsEmpty());
}

TEST_F(DataFolderTest, RefusesASecondUserAnotherServerAnotherClusterAndAnotherFormat) {
  form();
  {
    const DataFolder first = open();
    EXPECT_THAT([&] { open(); }, ThrowsMessage<std::runtime_error>(HasSubstr("in use")));
  }
  for (const Identity& other : {Identity{"cluster", ServerId{2}}, Identity{"other", ServerId{1}}}) {
    EXPECT_THAT([&] { open(other); }, ThrowsMessage<std::runtime_error>(HasSubstr("belongs to server 1")));
  }
  const std::string next = "format " + std::to_string(kNewestFormat - 1);  // A folder's number is two behind.
  write_sealed(path() / "identity", next + "\n");
  EXPECT_THAT([&] { open(); }, ThrowsMessage<std::runtime_error>(HasSubstr(next)));
  EXPECT_FALSE(fs::exists(path() / "damaged"));
}

TEST_F(DataFolderTest, CheckpointsGiveUpTheirRoomBeforeAStartWrites) {
  form();
  fs::create_directories(path() / "checkpoints" / "1");
  std::atomic<int> syncs = 0;
  const SyncHook hook([&](const Path& file) {
    if (file.parent_path().filename() != "store-00000001") return;
    ++syncs;
    EXPECT_FALSE(fs::exists(path() / "checkpoints" / "1"));
  });
  open();
  EXPECT_GT(syncs, 0);
}

// The unused table stands for a compaction's input, which only the MANIFEST's last record replaced.
class UnusedTable : public DataFolderTest {
 protected:
  UnusedTable() {
    form();
    open().store()->write(changes_at(1));
    fs::copy_file(files_ending(store_, ".sst").at(0), unused_);
    const std::string current = read_file(store_ / "CURRENT");
    manifest_ = store_ / current.substr(0, current.find('\n'));
  }

  const Path store_ = path() / "store-00000001";
  const Path unused_ = store_ / "000999.sst";
  Path manifest_;
};

TEST_F(UnusedTable, IsDeletedOnlyOnceTheManifestIsSynced) {
  bool synced_first = false;
  const SyncHook hook(
      [&](const Path& file) { synced_first |= fs::equivalent(file, manifest_) && fs::exists(unused_); });
  delete_unused_tables(store_);
  EXPECT_TRUE(synced_first);
  EXPECT_FALSE(fs::exists(unused_));
}

TEST_F(UnusedTable, StaysIfTheEndOfTheManifestNeverReachedTheDisk) {
  std::string on_disk = read_file(manifest_);
  std::fill(on_disk.end() - 20, on_disk.end(), '\0');
  const FailedWriteBack failure(manifest_, on_disk);
  delete_unused_tables(store_);
  EXPECT_TRUE(fs::exists(unused_));
}

TEST_F(DataFolderTest, OneInFormatOneOpensWholeAndMovesOn) {
  form();
  write_sealed(path() / "identity", "format 1\nserver 1\ncluster cluster\n");
  EXPECT_EQ(open().take_recovered().entries.size(), 1);
  EXPECT_THAT(read_sealed(path() / "identity"), HasSubstr("format 4"));
}

TEST_F(DataFolderTest, OlderProgramsAreShutOutBeforeTheStoreOrTheLogIsTouched) {
  form();
  write_sealed(path() / "identity", "format 2\nserver 1\ncluster cluster\n");
  fs::remove(path() / "store-00000001/LOCK");
  fs::create_directory(path() / "store-00000001/LOCK");  // So the start gets no further than the store.
  EXPECT_ANY_THROW(open());
  EXPECT_THAT(read_sealed(path() / "identity"), HasSubstr("format 4"));
}

void harm(const Path& part, bool removes) {
  removes ? void(fs::remove(part)) : replace_file(part, std::string(fs::file_size(part), 'x'));
}

TEST_F(DataFolderTest, AMissingOrGarbledLogOrIdentitySetsTheRestAside) {
  for (size_t way = 0; way < 4; ++way) {
    SCOPED_TRACE(way);
    fs::remove_all(path());
    form();
    open().store()->write(changes_at(1));
    harm(way < 2 ? path() / "identity" : files_ending(path() / "log", ".log").at(0), way % 2 == 0);
    expect_empty_and_bad();
    EXPECT_TRUE(fs::exists(path() / "damaged/log"));
  }
}

// The store has entry 1, and the log entry 2 and a vote.
class DamagedStore : public DataFolderTest {
 protected:
  void begin(bool log_is_whole) {
    fs::remove_all(path());
    form();
    DataFolder folder = open();
    folder.store()->write(changes_at(1));
    folder.keep_roster({Index{1}, Term{1}, founders_}, /*origin=*/77);
    std::vector<consensus::WriteBatch> batches = {
        {.hard_state = kVoted, .entries = {{Index{2}, Term{1}, consensus::Payload("two")}}}};
    if (!log_is_whole) batches.push_back({.discard_through = consensus::EntryId{Index{1}, Term{1}}});
    folder.write_log(batches);
  }

  static constexpr consensus::HardState kVoted{Term{5}, ServerId{2}};
};

TEST_F(DamagedStore, IsSetAsideAloneWhicheverPartIsMissingOrGarbled) {
  const std::vector<std::function<Path()>> parts = {
      [&] { return files_ending(path(), ".sst").at(0); }, [&] { return path() / "store-00000001/CURRENT"; },
      [&] {
        const std::string current = read_file(path() / "store-00000001/CURRENT");
        return path() / "store-00000001" / current.substr(0, current.size() - 1);
      }};
  for (size_t way = 0; way < 2 * parts.size(); ++way) {
    SCOPED_TRACE(way);
    begin(/*log_is_whole=*/false);
    for (const Path& parity : files_ending(path(), ".parity")) fs::remove(parity);
    harm(parts[way / 2](), way % 2 == 0);
    const Recovered recovered = expect_log_without_store(/*is_lost=*/true);
    EXPECT_EQ(recovered.hard_state, kVoted);
    EXPECT_EQ(recovered.entries.size(), 1);
    EXPECT_EQ(recovered.store.membership, founders_);
    EXPECT_EQ(open().origin(), 77);
  }
}

TEST_F(DamagedStore, IsMadeAgainFromALogThatIsWhole) {
  begin(/*log_is_whole=*/true);
  fs::remove_all(path() / "store-00000001");
  const Recovered recovered = open().take_recovered();
  EXPECT_FALSE(recovered.known_bad || recovered.store_is_lost || recovered.store.index);
  EXPECT_EQ(recovered.entries.size(), 2);
}

TEST_F(DamagedStore, IsKeptThroughAnotherUntilACopyHasReplacedIt) {
  begin(/*log_is_whole=*/false);
  open().store()->checkpoint(scratch_ / "copy");
  for (int round = 0; round < 2; ++round) {
    fs::remove(path() / "store-00000001/CURRENT");
    expect_log_without_store(/*is_lost=*/true);
    EXPECT_FALSE(files_ending(path() / "damaged", ".sst").empty());
  }
  DataFolder folder = open();
  fs::rename(scratch_ / "copy", folder.incoming_folder());
  folder.install_incoming();
  EXPECT_FALSE(folder.has_lost_store());
  EXPECT_TRUE(fs::exists(path() / "damaged/REPLACED"));
}

TEST_F(DamagedStore, TakesTheLogAlongOnlyIfTheRosterIsLostToo) {
  begin(/*log_is_whole=*/false);
  fs::remove(path() / "store-00000001/CURRENT");
  flip_byte(path() / "roster", 0);
  expect_empty_and_bad();
}

TEST_F(DamagedStore, ThatIsOnlyFlawedServesOnAndStaysSoAfterARestart) {
  begin(/*log_is_whole=*/false);
  open().store()->note_flaw("a table fails its checksum");
  DataFolder folder = open();
  EXPECT_TRUE(folder.store()->is_flawed());
  EXPECT_EQ(folder.store()->get("key"), "1");
}

// The store has flushed entry 1 and then entry 2, whose records are the last in its MANIFEST.
class TornManifest : public DataFolderTest {
 protected:
  void begin(bool log_keeps_both = true) {
    fs::remove_all(path());
    form();
    DataFolder folder = open();
    const std::shared_ptr<RocksStore> store = folder.store();
    const std::string current = read_file(store->folder() / "CURRENT");
    manifest_ = store->folder() / current.substr(0, current.size() - 1);
    const std::vector<consensus::WriteBatch> batches = {
        {.entries = {{Index{2}, Term{1}, consensus::Payload("two")}}},
        {.discard_through = consensus::EntryId{Index{log_keeps_both ? 1U : 2U}, Term{1}}}};
    folder.write_log(batches);
    store->write(changes_at(1));
    folder.keep_roster({Index{1}, Term{1}, founders_}, 0);
    store->start_flush();
    while (store->durable_index() < Index{1}) std::this_thread::sleep_for(1ms);
    synced_ = fs::file_size(manifest_);
    state::Changes second = changes_at(2);
    second.nodes[std::string(900, 'z')] = "makes the record span sectors";
    store->write(second);
  }
  void overwrite_sector(uint64_t number, char fill) {
    const uint64_t begin = std::max(synced_, (synced_ / kSector + number) * kSector);
    const uint64_t end = std::min(fs::file_size(manifest_), (begin / kSector + 1) * kSector);
    ASSERT_LT(begin, end);
    File(manifest_, O_WRONLY).write(begin, std::string(end - begin, fill));
  }

  static constexpr uint64_t kSector = 512;
  Path manifest_;
  uint64_t synced_ = 0;
};

TEST_F(TornManifest, TheStoreGoesBackToTheFlushBeforeWhicheverSectorIsLost) {
  for (uint64_t harm = 0; harm < 6; ++harm) {
    SCOPED_TRACE(harm);
    begin();
    overwrite_sector(harm / 2, harm % 2 == 0 ? '\0' : '\1');
    for (int start = 0; start < 2; ++start) {
      DataFolder folder = open();
      const Recovered recovered = folder.take_recovered();
      EXPECT_FALSE(recovered.known_bad || recovered.hard_state.known_bad);
      EXPECT_EQ(recovered.store.index, Index{1});
      EXPECT_EQ(recovered.entries.size(), 1);
      EXPECT_EQ(folder.store()->get("key"), "1");
    }
  }
}

TEST_F(TornManifest, ItIsDamageIfTheLogHasMovedOnAndThenEveryFileIsKeptAsItWas) {
  for (const uint64_t sector : {0, 1}) {
    begin(/*log_keeps_both=*/false);
    overwrite_sector(sector, '\0');
    const std::string bytes = read_file(manifest_);
    expect_log_without_store(/*is_lost=*/true);
    EXPECT_EQ(files_ending(path() / "damaged", ".sst").size(), 2);
    EXPECT_TRUE(read_file(path() / "damaged/store-00000001" / manifest_.filename()) == bytes);
  }
}

TEST_F(TornManifest, ItIsDamageIfAnEarlierTableIsGone) {
  begin();
  overwrite_sector(1, '\0');
  fs::remove(files_ending(path(), ".sst").at(0));
  expect_log_without_store(/*is_lost=*/true);
}

TEST_F(TornManifest, ASoundOneOfManyBlocksIsLeftWhole) {
  form();
  {
    DataFolder folder = open();
    for (uint64_t index = 1; index <= 3; ++index) {
      state::Changes changes = changes_at(index);
      changes.nodes[std::string(30'000 * index, 'z')] = "";
      folder.store()->write(changes);
      folder.store()->start_flush();
      while (folder.store()->durable_index() < Index{index}) std::this_thread::sleep_for(1ms);
    }
  }
  EXPECT_EQ(open().take_recovered().store.index, Index{3});
}

TEST_F(DataFolderTest, AFailedReadIsNotDamage) {
  form();
  fs::rename(path() / "identity", scratch_ / "identity");
  fs::create_symlink("/proc/self/mem", path() / "identity");  // It opens, and its first byte gives EIO.
  EXPECT_THROW(open(), std::system_error);
  fs::rename(scratch_ / "identity", path() / "identity");
  EXPECT_EQ(open().take_recovered().entries.size(), 1);
}

TEST(StoreDeathTest, AFailedStatIsNotDamage) {
  const DeathScratch scratch;
  const auto examine = [&] {
    fs::create_symlink(scratch / "loop.sst", scratch / "loop.sst");
    uint64_t size = 0;
    stopping_environment().GetFileSize(scratch / "loop.sst", &size).PermitUncheckedError();
  };
  EXPECT_EXIT(examine(), testing::ExitedWithCode(kDiskFailureExitCode), "after a disk error");
}

TEST_F(DataFolderTest, WhatWasSetAsideStaysUntilTheServerHasCaughtUp) {
  const auto damage = [&] {
    flip_byte(path() / "identity", 0);
    expect_empty_and_bad();
    return files_ending(path() / "damaged", ".sst").size();
  };
  form();
  open().store()->write(changes_at(1));
  const size_t tables = damage();
  EXPECT_GT(tables, 0);
  EXPECT_EQ(damage(), tables);
  EXPECT_TRUE(fs::exists(path() / "damaged/log+"));

  open().write_log(std::vector<consensus::WriteBatch>{{.hard_state = {{.term = Term{1}}}}});
  EXPECT_EQ(damage(), 0);
  EXPECT_FALSE(fs::exists(path() / "damaged/log+"));
}

TEST_F(DataFolderTest, AnEntryThatOnlyTheCacheHoldsIsNotRecovered) {
  form();
  const Path segment = files_ending(path() / "log", ".log").at(0);
  const std::string synced = read_file(segment);
  open().log().write(std::vector<consensus::WriteBatch>{{.entries = {{Index{2}, Term{1}}}}});
  const FailedWriteBack failure(segment, synced);
  EXPECT_EQ(open().take_recovered().entries.size(), 1);
}

TEST_F(DataFolderTest, InAFolderThatIsOpenToAllNothingIs) {
  const auto expect_private = [&] {
    for (const auto& part : fs::directory_iterator(path()))
      EXPECT_EQ(part.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << part;
  };
  fs::create_directory(path());
  form();
  expect_private();
  fs::permissions(path() / "store-00000001", fs::perms::all);  // As earlier releases left it.
  open();
  expect_private();
  flip_byte(path() / "identity", 0);
  open();
  expect_private();
}

TEST(DataFolderDeathTest, OpensAStoreThatItMayUseButDoesNotOwn) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can become another user";
  const DeathScratch scratch;
  const auto open_as_another = [&] {
    constexpr uid_t kNobody = 65534;
    const Identity identity{"cluster", ServerId{1}};
    DataFolder::form(scratch / "data", identity, {{{ServerId{1}, "a:1"}, {ServerId{2}, "b:1"}}});
    const fs::perms shared = fs::perms::owner_all | fs::perms::group_all;
    fs::permissions(scratch / ".", shared);
    for (const auto& part : fs::recursive_directory_iterator(scratch / ".")) fs::permissions(part, shared);
    if (::seteuid(kNobody) != 0) std::_Exit(1);  // It keeps root's group.
    const DataFolder folder(scratch / "data", identity, {.witness_folder = scratch / "."});
    std::_Exit(0);
  };
  EXPECT_EXIT(open_as_another(), testing::ExitedWithCode(0), "stays open to other users");
}

TEST_F(DataFolderTest, AnOpenStoreLendsItsTablesButNoneThatIsUnfinished) {
  form();
  DataFolder folder = open();
  folder.store()->write(changes_at(1));
  folder.store()->checkpoint(scratch_ / "flushed");
  const Path table = folder.store()->folder() / folder.store()->tables().at(0).name;
  const Path unfinished = folder.store()->folder() / "000999.sst";
  replace_file(unfinished, "its first block");

  const Borrowed borrowed = borrow(path(), scratch_ / "borrowed");
  EXPECT_TRUE(fs::equivalent(table, borrowed.store / table.filename()));
  EXPECT_EQ(fs::hard_link_count(unfinished), 1U);
  EXPECT_EQ(borrowed.committed, Index{1});
  EXPECT_EQ(RocksStore(borrowed.store, {}).get("key"), "1");
}

TEST_F(DataFolderTest, AStoreOlderThanItsLogIsDamage) {
  form();
  open().log().write(std::vector<consensus::WriteBatch>{{.discard_through = {{Index{1}, Term{1}}}}});
  expect_empty_and_bad();
}

TEST_F(DataFolderTest, AnInstalledCheckpointStaysAndTheOldStoreGoesWithItsLastReader) {
  form();
  {
    DataFolder folder = open();
    folder.store()->write(changes_at(1));
    std::shared_ptr<Reader> old = folder.store()->pin(state::Grip::walk);
    RocksStore other(scratch_ / "other", {.create = true});
    other.write(changes_at(9));
    other.checkpoint(folder.incoming_folder());

    EXPECT_EQ(folder.install_incoming().index, Index{9});
    EXPECT_EQ(folder.store()->get("key"), "9");
    EXPECT_EQ(old->get("key"), "1");
    old.reset();
    EXPECT_FALSE(fs::exists(path() / "store-00000001"));
  }
  EXPECT_EQ(open().take_recovered().store.index, Index{9});
}

TEST_F(DataFolderTest, TheWitnessOutlivesTheFolder) {
  form();
  const Witness witness{Term{4}, ServerId{2}, {Index{1}, Term{1}}, {{Term{4}, 2}, 7}};
  open().log().write(std::vector<consensus::WriteBatch>{{.witness = witness}});
  fs::remove_all(path());
  EXPECT_EQ(open().take_recovered().witness, witness);
}

TEST(Witness, OneFromBeforeDepositsStillCounts) {
  const Scratch scratch;
  const Path path = scratch / "witness";
  WitnessFile(path, "boot").write({.term = Term{1}, .deposited = {{Term{1}, 1}, 1}});
  fs::resize_file(path, 96);
  EXPECT_EQ(WitnessFile(path, "boot").found(), Witness{.term = Term{1}});
}

TEST(Witness, IsVoidOnceAnOutsideClockHasLeaptAhead) {
  const Scratch scratch;
  const auto counts_at = [&](const OutsideClocks& later) {
    fs::remove(scratch / "witness");
    WitnessFile(scratch / "witness", "boot", {100s, 5000s, 9000s}).write({.term = Term{1}});
    const bool counts = WitnessFile(scratch / "witness", "boot", later).found().has_value();
    EXPECT_EQ(WitnessFile(scratch / "witness", "boot", later).found().has_value(), counts);
    return counts;
  };
  EXPECT_TRUE(counts_at({1000s, 5905s, 9905s}));
  EXPECT_TRUE(counts_at({101s, 10s, 0s}));
  EXPECT_FALSE(counts_at({101s, 5001s, 9060s}));
  EXPECT_FALSE(counts_at({101s, 5060s, 9001s}));
}

TEST(Witness, HoldsTheRollAndAForcing) {
  const Scratch scratch;
  const Witness witness{.term = Term{9},
                        .admission = {Term{5}, Index{40}},
                        .roll = {{Term{5}}, {{ServerId{2}, {Term{8}, Index{70}}}}}};
  const consensus::HeldForcing held{{{{2}, {3}}, Term{9}},
                                    {Term{9}, ServerId{3}, {Index{7}, Term{2}}, {{Term{2}, 1}, 4}}};
  const Path path = scratch / "witness";
  WitnessFile(path, "boot").write_forcing(held);
  EXPECT_EQ(WitnessFile(path, "boot").found(), std::nullopt);  // A forcing vouches for no disk.
  WitnessFile(path, "boot").write(witness);
  EXPECT_EQ(WitnessFile(path, "boot").found(), witness);
  EXPECT_EQ(WitnessFile(path, "boot").found_forcing(), held);
  EXPECT_EQ(WitnessFile(path, "next boot").found_forcing(), consensus::HeldForcing{});
  WitnessFile(path, "boot").write_forcing({});
  EXPECT_EQ(WitnessFile(path, "boot").found_forcing(), consensus::HeldForcing{});
}

TEST(Witness, BelongsToOneProcessAtATime) {
  const Scratch scratch;
  const WitnessFile first(scratch / "witness");
  EXPECT_THAT([&] { WitnessFile(scratch / "witness"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("already running")));
}

TEST(Witness, CountsForOneBootAndSurvivesATornUpdate) {
  const Scratch scratch;
  const Path path = scratch / "witness";
  WitnessFile(path, "boot").write({.term = Term{1}});
  WitnessFile(path, "boot").write({.term = Term{2}});
  EXPECT_EQ(WitnessFile(path, "boot").found(), Witness{.term = Term{2}});
  EXPECT_EQ(WitnessFile(path, "next boot").found(), std::nullopt);
  flip_byte(path, 10);
  EXPECT_EQ(WitnessFile(path, "boot").found(), Witness{.term = Term{1}});
}

TEST_F(DataFolderTest, AWitnessOnADiskCountsOnlyIfItIsTheLastThatWasWritten) {
  const Path file = scratch_ / "witness";
  const auto finds_one = [&](const std::optional<Path>& memory) {
    WitnessFile witness(file);
    witness.check_against(memory);
    const bool is_found = witness.found().has_value();
    for (const uint64_t term : {1, 2}) witness.write({.term = {term}});
    return is_found;
  };
  EXPECT_FALSE(finds_one(scratch_.path()));
  fs::copy_file(file, scratch_ / "snapshot");
  EXPECT_TRUE(finds_one(scratch_.path()));
  fs::copy_file(scratch_ / "snapshot", file, fs::copy_options::overwrite_existing);
  EXPECT_FALSE(finds_one(scratch_.path()));
  EXPECT_TRUE(finds_one(scratch_.path()));
  EXPECT_FALSE(finds_one(std::nullopt));
}

TEST_F(DataFolderTest, ACompanionIsSyncedBeforeAFlushIsDurable) {
  form();
  LaggingCompanion companion;
  DataFolder folder = open();
  RocksStore& store = *folder.store();
  std::atomic<int64_t> durable_then = -1;
  companion.on_sync = [&] { durable_then = static_cast<int64_t>(store.durable_index().value); };
  store.set_companion(&companion);
  store.write(changes_at(7));
  for (store.start_flush(); !store.durable_index();) std::this_thread::sleep_for(1ms);
  store.set_companion(nullptr);
  EXPECT_EQ(durable_then, 0);
}

TEST_F(DataFolderTest, FlushesPassALaggingCompanionAndOnlyThenDoesARestartGoBack) {
  form();
  uint64_t index = 0;
  for (const bool catches_up : {false, true}) {
    LaggingCompanion companion;
    const uint64_t kept = companion.last_kept = index + 1;
    {
      DataFolder folder = open();
      RocksStore& store = *folder.store();
      store.set_companion(&companion);
      for (int flushes = 0; flushes < 3; ++flushes) {
        store.write(changes_at(companion.last_added = ++index));
        const Path copy = path().parent_path() / std::to_string(index);
        store.checkpoint(copy);
        EXPECT_EQ(describe_checkpoint(copy).bookmark.index, Index{index});
        EXPECT_EQ(companion.last_synced, kept);
      }
      EXPECT_EQ(store.durable_index(), Index{kept});
      if (catches_up) {
        for (companion.last_kept = index; store.durable_index() < Index{index};)
          std::this_thread::sleep_for(1ms);
        EXPECT_EQ(companion.last_synced, index);
      }
      store.set_companion(nullptr);
    }
    for (int start = 0; start < 2; ++start)
      EXPECT_EQ(open().store()->get("key"), std::to_string(catches_up ? index : kept));
    EXPECT_EQ(stores().size(), 1);
  }
}

TEST_F(DataFolderTest, TheLastReleaseGoesBackJustAsFarAndWhatItThenWritesStays) {
  form();
  LaggingCompanion companion;
  {
    DataFolder folder = open();
    flush_twice_past(companion, *folder.store());
  }
  // As it opens a folder.
  std::set<Path> others = stores();
  const Path last = others.extract(std::prev(others.end())).value();
  {
    RocksStore store(last, {});
    ASSERT_EQ(store.get("key"), "1");
    for (const Path& other : others) fs::remove_all(other);
    store.write(changes_at(7));
  }
  for (int start = 0; start < 2; ++start) EXPECT_EQ(open().store()->get("key"), "7");
  EXPECT_EQ(stores(), std::set{path() / "store-00000002"});
}

TEST_F(DataFolderTest, ADamagedFallbackLeavesTheStore) {
  form();
  LaggingCompanion companion;
  {
    DataFolder folder = open();
    flush_twice_past(companion, *folder.store());
  }
  for (const Path& each : stores()) {
    if (each != path() / "store-00000001") fs::remove(each / "CURRENT");
  }
  EXPECT_EQ(open().store()->get("key"), "3");
  EXPECT_EQ(stores(), std::set{path() / "store-00000001"});
}

TEST_F(DataFolderTest, FallbacksGoWithTheStoreThatACopyReplaces) {
  form();
  LaggingCompanion companion;
  DataFolder folder = open();
  flush_twice_past(companion, *folder.store());
  folder.store()->checkpoint(folder.incoming_folder());
  ASSERT_GT(stores().size(), 1);
  folder.install_incoming();
  EXPECT_EQ(stores(), std::set{path() / "store-00000002"});
}

}  // namespace
}  // namespace larch::storage
