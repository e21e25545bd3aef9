#include "recovery/copy/download.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/codec.h"
#include "recovery/copy/file_service.h"
#include "recovery/log/log_piece.h"
#include "storage/scrub/parity.h"
#include "unit/storage/failed_write_back.h"
#include "unit/storage/scratch.h"
#include "unit/storage/sync_hook.h"

namespace larch::recovery {
namespace {

namespace fs = std::filesystem;
using storage::Path;

// A server's folder with 3 MB of data at entry 5, and its file service.
struct Source {
  explicit Source(const Path& root, Duration idle_limit = 60s)
      : folder(root / "source", {"cluster", ServerId{1}}, {.witness_folder = root}),
        service(folder, idle_limit) {
    state::Changes changes{
        .bookmark = {Index{5}, codec::encode(consensus::SnapshotPosition{Index{5}, Term{1}})}};
    std::mt19937_64 random(1);
    for (int node = 0; node < 100'000; ++node)
      changes.nodes[std::to_string(random())] = std::to_string(random());
    folder.store()->write(changes);
  }

  Ask ask() {
    return [this](const std::string& verb, const std::string& arguments) {
      most_unanswered = std::max(most_unanswered, ++unanswered);
      return [this, verb, arguments] {
        --unanswered;
        wire::AdminReply reply = service.handle({1, verb, arguments});
        admin::Answer answer{.reached = true, .status = reply.status, .body = std::move(reply.body)};
        if (verb == "files_read" && meddle) meddle(answer);
        return answer;
      };
    };
  }

  storage::DataFolder folder;
  FileService service;
  std::function<void(admin::Answer&)> meddle;
  int unanswered = 0;
  int most_unanswered = 0;
};

class DownloadTest : public testing::Test {
 protected:
  Path copy() const { return scratch_ / "copy"; }

  storage::Scratch scratch_;
  Source source_{scratch_.path()};
};

TEST_F(DownloadTest, ASlowCheckpointIsAwaitedAndItsListComesInPages) {
  int opens = 0;
  const Ask stingy = [&](const std::string& verb, const std::string& arguments) -> admin::Pending {
    admin::Answer answer = source_.ask()(verb, arguments)();
    if (verb == "files_open" && ++opens == 1) answer.body = "{}";
    if (verb == "files_list") {
      auto page = nlohmann::json::parse(answer.body).get<Listing>();
      page.files.resize(1);
      answer.body = nlohmann::json(page).dump();
    }
    return [answer] { return answer; };
  };
  Download(stingy, {}, {.patience = 0s}).copy_all(copy());
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
}

TEST_F(DownloadTest, ATableThatCameWithParityIsNotReadAgainButCanBeMended) {
  Download(source_.ask(), {}, {.with_parity = true}).copy_all(copy());
  const Path table = storage::files_ending(copy(), ".sst").at(0);
  const std::string whole = read_file(table);
  storage::flip_byte(table, 100'000);
  Download second(source_.ask(), {}, {.with_parity = true});
  second.copy_all(copy());
  EXPECT_EQ(second.bytes_received(), 0);
  storage::mend_table(table);
  EXPECT_TRUE(read_file(table) == whole);
}

TEST_F(DownloadTest, RidesOutLostAnswersAndDropsStrayFiles) {
  storage::make_folder(copy());
  replace_file(copy() / "000001.log", "stray");
  int reads = 0;
  source_.meddle = [&](admin::Answer& answer) { answer.reached = ++reads % 3 != 0; };
  Download(source_.ask(), Index{5}, {}).copy_all(copy());
  EXPECT_FALSE(fs::exists(copy() / "000001.log"));
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
  EXPECT_TRUE(fs::is_empty(source_.folder.checkpoints_folder()));
}

TEST_F(DownloadTest, ALinkThatNeverBringsAFullChunkInTimeStillBringsTheCopy) {
  source_.meddle = [](admin::Answer& answer) { answer.reached = answer.body.size() < kMaxChunkBytes / 8; };
  Download(source_.ask(), {}, {.patience = 0s}).copy_all(copy());
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
}

TEST(Download, ACheckpointOnAHungDiskIsNotAwaitedForEver) {
  const storage::Scratch scratch;
  Source source(scratch.path(), /*idle_limit=*/200ms);
  const auto open = [&] {
    return source.service.handle({1, "files_open", R"({"checkpoint":7,"at_least":0})"});
  };
  std::atomic_flag hangs;
  std::atomic_flag is_mended;
  const storage::SyncHook hook([&](const Path& file) {
    if (file.extension() != ".sst") return;
    hangs.test_and_set();
    while (!is_mended.test()) std::this_thread::sleep_for(1ms);
  });
  const std::jthread first(open);
  while (!hangs.test()) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(open().status, Status::retry);
  is_mended.test_and_set();
}

TEST_F(DownloadTest, ACopyThatWouldFillTheDiskIsNotBegun) {
  Download download(source_.ask(), {}, {.keep_free = fs::space(scratch_.path()).capacity});
  EXPECT_THROW(download.copy_all(copy()), NoRoomForCopy);
  EXPECT_TRUE(fs::is_empty(copy()));
  EXPECT_NO_THROW(Download(source_.ask(), {}, {.keep_free = 0}).copy_all(copy()));
}

TEST_F(DownloadTest, AsksForMoreBeforeAChunkHasArrived) {
  Download(source_.ask(), {}, {.bytes_per_second = uint64_t{1} << 60}).copy_all(copy());
  EXPECT_GT(source_.most_unanswered, 4);
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
}

TEST_F(DownloadTest, AStoppedCopyResumesWhereItWas) {
  std::stop_source stop;
  int reads = 0;
  source_.meddle = [&](admin::Answer& /*answer*/) {
    if (++reads == 3) stop.request_stop();
  };
  EXPECT_THROW(Download(source_.ask(), {}, {.stop = stop.get_token()}).copy_all(copy()), std::runtime_error);
  Download second(source_.ask(), {}, {});
  second.copy_all(copy());
  EXPECT_EQ(second.bytes_received(), second.listing().bytes() - 3 * kMaxChunkBytes);
}

TEST_F(DownloadTest, BytesThatOnlyTheCacheHoldsAreFetchedAgain) {
  Download(source_.ask(), {}, {}).copy_all(copy());
  const Path table = storage::files_ending(copy(), ".sst").at(0);
  const std::string whole = read_file(table);
  storage::FailedWriteBack failure(table, std::string(whole.size(), '\0'));
  Download(source_.ask(), {}, {}).copy_all(copy());
  failure.evict();
  EXPECT_TRUE(read_file(table) == whole);
}

TEST_F(DownloadTest, ADamagedFileStaysUntilItHasBeenFetchedAgain) {
  Download download(source_.ask(), {}, {});
  download.copy_all(copy());
  const Path table = storage::files_ending(copy(), ".sst").at(0);
  const std::string whole = read_file(table);
  storage::flip_byte(table, 0);
  source_.meddle = [](admin::Answer& answer) { answer.status = Status::view_lost; };
  EXPECT_THROW(download.copy_all(copy()), std::runtime_error);
  EXPECT_EQ(fs::file_size(table), whole.size());
  source_.meddle = nullptr;
  download.copy_all(copy());
  EXPECT_TRUE(read_file(table) == whole);
}

TEST_F(DownloadTest, AnOfferOlderThanWasAskedForIsRefused) {
  const Ask careless = [&](const std::string& verb, const std::string& arguments) {
    nlohmann::json changed = nlohmann::json::parse(arguments);
    changed["at_least"] = 0;
    return source_.ask()(verb, changed.dump());
  };
  EXPECT_THROW(Download(careless, Index{6}, {}), std::runtime_error);
}

TEST_F(DownloadTest, APieceOfTheLogSaysWhetherThereIsMoreAndEndsWithANewPayload) {
  const consensus::Payload small("small");
  const std::string deposit(kMaxChunkBytes, 'd');
  for (uint64_t index = 1; index <= 5; ++index) {
    const bool is_rafts_own = index == 2 || index == 3;
    source_.folder.log().write(std::vector<consensus::WriteBatch>{
        {.deposits = {{{{}, index}, {{{}, {}, consensus::Payload(deposit), index}}}},
         .entries = {{{index}, {1}, is_rafts_own ? consensus::Payload() : small}}}});
  }
  const auto read = [&](int first) {
    const std::string arguments = nlohmann::json{{"first", first}, {"last", 5}}.dump();
    return codec::decode<LogPiece>(source_.ask()("log_read", arguments)().body);
  };
  EXPECT_EQ(read(1).entries.back().index, Index{4});
  EXPECT_TRUE(read(1).has_more);
  EXPECT_EQ(read(4).entries.back().index, Index{5});
  EXPECT_FALSE(read(4).has_more);
}

TEST_F(DownloadTest, ALongCopyIsBroughtUpToDateWithoutFetchingItsFilesAgain) {
  uint64_t received = 0;
  source_.meddle = [&](admin::Answer& answer) {
    if (received == 0) source_.folder.store()->write({.bookmark = {Index{6}}});
    received += answer.body.size();
  };
  copy_recent_checkpoint(source_.ask(), {}, {.long_pass = 0s}, copy());
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{6});
  EXPECT_LT(received, source_.folder.store()->counters().at("file_bytes") * 11 / 10);
}

TEST_F(DownloadTest, BytesChangedOnTheWayAreNeverAccepted) {
  source_.meddle = [](admin::Answer& answer) { answer.body.at(0) ^= 1; };
  EXPECT_THROW(Download(source_.ask(), {}, {}).copy_all(copy()), storage::Damaged);
  source_.meddle = nullptr;
  Download(source_.ask(), {}, {}).copy_all(copy());
  EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
}

TEST_F(DownloadTest, AChunkThatIsRefusedIsNotAskedForAgain) {
  int reads = 0;
  source_.meddle = [&](admin::Answer& answer) {
    ++reads;
    answer.status = Status::view_lost;
  };
  EXPECT_THROW(Download(source_.ask(), {}, {}).copy_all(copy()), std::runtime_error);
  EXPECT_EQ(reads, 1);
}

TEST_F(DownloadTest, NeverGoesFasterThanItsRate) {
  constexpr uint64_t kRate = 8 << 20;
  Download download(source_.ask(), {}, {.bytes_per_second = kRate});
  const Instant start = BootClock::now();
  download.copy_all(copy());
  EXPECT_GE(BootClock::now() - start, Duration(1s) * (download.bytes_received() - kMaxChunkBytes) / kRate);
}

TEST_F(DownloadTest, ASourceThatIsBehindOffersNothing) {
  EXPECT_THROW(Download(source_.ask(), Index{6}, {.patience = 0s}), std::runtime_error);
}

TEST_F(DownloadTest, TheServiceRefusesBadCallsAndTooManyCheckpoints) {
  const auto status = [&](const char* verb, const std::string& arguments) {
    return source_.ask()(verb, arguments)().status;
  };
  for (size_t number = 0; number <= FileService::kMaxCheckpoints; ++number) {
    EXPECT_EQ(status("files_open", R"({"at_least":0,"checkpoint":)" + std::to_string(number) + "}"),
              number < FileService::kMaxCheckpoints ? Status::ok : Status::retry);
  }
  EXPECT_EQ(status("files_open", "{"), Status::invalid);
  EXPECT_EQ(status("files_read", R"({"checkpoint":1,"name":"../../identity","offset":0,"size":9})"),
            Status::invalid);
  EXPECT_EQ(status("files_read", R"({"checkpoint":1,"name":"CURRENT","offset":0,"size":-1})"), Status::limit);
  EXPECT_EQ(status("files_read", R"({"checkpoint":9,"name":"CURRENT","offset":0,"size":9})"),
            Status::view_lost);
}

TEST(Download, AbandonedCheckpointsGiveWayLongBeforeTheyExpire) {
  const storage::Scratch scratch;
  Source source(scratch.path(), /*idle_limit=*/2s);
  for (size_t number = 0; number < FileService::kMaxCheckpoints; ++number)
    source.ask()("files_open", nlohmann::json{{"at_least", 0}, {"checkpoint", number}}.dump())();
  std::this_thread::sleep_for(600ms);
  EXPECT_NO_THROW(Download(source.ask(), {}, {.patience = 0s}));
}

TEST(Download, AnAbandonedCheckpointExpires) {
  const storage::Scratch scratch;
  Source source(scratch.path(), 20ms);
  Download download(source.ask(), {}, {});
  const Instant deadline = BootClock::now() + 1min;
  while (!fs::is_empty(source.folder.checkpoints_folder())) {
    ASSERT_LT(BootClock::now(), deadline);
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_THROW(download.copy_all(scratch / "copy"), std::runtime_error);
}

TEST_F(DownloadTest, ASourceMendsTheBadBlocksThatACopyMeets) {
  const std::shared_ptr<storage::RocksStore> store = source_.folder.store();
  store->checkpoint(scratch_ / "flushed");
  const Path table = storage::files_ending(store->folder(), ".sst").at(0);
  for (const uint64_t offset :
       {uint64_t{10}, uint64_t{100'000}, fs::file_size(table) - 1, fs::file_size(table) - 12}) {
    storage::flip_byte(table, offset);
    fs::remove_all(copy());
    Download(source_.ask(), {}, {}).copy_all(copy());
    EXPECT_EQ(storage::describe_checkpoint(copy()).bookmark.index, Index{5});
  }
  EXPECT_FALSE(store->is_flawed());
}

TEST(RottenSource, GivesNoCopyAndKnowsOfItsFlawUntilItsTablesPassACheck) {
  const storage::Scratch scratch;
  Source source(scratch / "");
  const std::shared_ptr<storage::RocksStore> store = source.folder.store();
  Download download(source.ask(), {}, {});
  const storage::Path table = storage::files_ending(store->folder(), ".sst").at(0);
  fs::remove(storage::parity_path(table));
  storage::flip_byte(table, 100'000);
  EXPECT_THROW(download.copy_all(scratch / "copy"), storage::Damaged);
  EXPECT_TRUE(store->is_flawed());
  EXPECT_THROW(store->check_tables({}), storage::Damaged);
  storage::flip_byte(table, 100'000);
  store->check_tables({});
  EXPECT_FALSE(store->is_flawed());
}

TEST_F(DownloadTest, DamageThatOnlyTheCheckpointHasLeadsToAnother) {
  bool is_spoilt = false;
  const storage::SyncHook spoil([&](const Path& synced) {
    const Path checkpoint = synced.parent_path();
    if (checkpoint.filename() != "1.tmp" || std::exchange(is_spoilt, true)) return;
    const Path table = storage::files_ending(checkpoint, ".sst").at(0);
    replace_file(table, std::string(fs::file_size(table), 'x'));  // As if the store had dropped its own link.
  });
  Download(source_.ask(), {}, {}).copy_all(copy());
  EXPECT_TRUE(is_spoilt);
  EXPECT_FALSE(source_.folder.store()->is_flawed());
}

TEST_F(DownloadTest, ASourceWithATableThatWillNotOpenGoesOnWithAFlaw) {
  const std::shared_ptr<storage::RocksStore> store = source_.folder.store();
  store->checkpoint(scratch_ / "flushed");
  const Path table = storage::files_ending(store->folder(), ".sst").at(0);
  fs::remove(storage::parity_path(table));
  storage::flip_byte(table, fs::file_size(table) - 12);
  EXPECT_THROW(Download(source_.ask(), {}, {}), SourceFailed);
  EXPECT_TRUE(store->is_flawed());
}

TEST_F(DownloadTest, ASourceWhoseManifestHasLostItsTailOffersNoOldStateAndFailsItsChecks) {
  const std::shared_ptr<storage::RocksStore> store = source_.folder.store();
  const std::string current = read_file(store->folder() / "CURRENT");
  const Path manifest = store->folder() / current.substr(0, current.size() - 1);
  const Download first(source_.ask(), {}, {});
  const uint64_t next_record = fs::file_size(manifest);
  store->write({.bookmark = {Index{6}}});
  const Download second(source_.ask(), {}, {});
  constexpr uint64_t kHighByteOfLength = 5;
  storage::flip_byte(manifest, next_record + kHighByteOfLength);
  EXPECT_THROW(Download(source_.ask(), {}, {}), SourceFailed);
  EXPECT_THROW(store->check_tables({}), storage::Damaged);
  EXPECT_TRUE(store->is_flawed());
}

}  // namespace
}  // namespace larch::recovery
