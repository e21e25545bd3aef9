// The tools' side of a conversation, with servers whose answers the test chooses.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <atomic>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/codec.h"
#include "launch/local_cluster.h"
#include "net/network.h"
#include "recovery/backups/verify.h"
#include "recovery/log/follow.h"
#include "recovery/log/log_source.h"
#include "recovery/lost_writes/witnesses.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

using nlohmann::json;

struct Line {
  Status status = Status::ok;
  std::string body = "{}";
  Duration delay{};
};
using Script = std::function<Line(ServerId, const wire::AdminCall&)>;

// Server 1 leads, and is the first to say so.
class ScriptedServer final : public wire::Endpoint {
 public:
  ScriptedServer(net::Loop& loop, config::Config& config, config::Server& self, Script script)
      : loop_(loop),
        config_(config),
        id_(self.id),
        script_(std::move(script)),
        network_(loop, {.tls = std::make_shared<net::Tls>(config.server_tls(id_))}) {
    network_.serve(*this);
    self.address = fmt::format("127.0.0.1:{}", network_.listen_tcp("127.0.0.1:0"));
  }

  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {
    ++connections;
  }
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {}
  Instant poll(Instant /*now*/) override { return kNever; }
  void on_message(Instant /*now*/, wire::ConnectionId connection, wire::Message&& message) override {
    if (std::holds_alternative<wire::Introduction>(message)) return;
    const auto& call = std::get<wire::AdminCall>(message);
    const Line line = call.verb == "status" ? Line{.body = status(), .delay = id_.value == 1 ? 0ms : 50ms}
                                            : script_(id_, call);
    loop_.after(line.delay, [this, connection, reply = wire::AdminReply{call.tag, line.status, line.body}] {
      network_.send(connection, reply);
    });
  }

  std::atomic<int> connections = 0;

 private:
  std::string status() const {
    json members;
    for (const config::Server& server : config_.servers)
      members.push_back({{"id", server.id.value}, {"address", server.address}, {"voter", true}});
    return json{{"id", id_.value},   {"role", id_.value == 1 ? "leader" : "follower"},
                {"leader", 1},       {"verified", true},
                {"term", 1},         {"last_index", 9},
                {"commit_index", 9}, {"applied_index", 9},
                {"advice", ""},      {"counters", json::object()},
                {"members", members}}
        .dump();
  }

  net::Loop& loop_;
  const config::Config& config_;
  const ServerId id_;
  const Script script_;
  net::Network network_;
};

class Tools : public testing::Test {
 protected:
  ~Tools() override { loop_.stop(); }

  // The script runs on one other thread.
  void serve(const Script& script) {
    for (config::Server& server : config_.servers) servers_.emplace_back(loop_, config_, server, script);
    thread_ = std::jthread([this] { loop_.run(); });
  }
  static Line entries(Duration delay = {}) {
    return {.body = codec::encode(LogPiece{{{Index{5}, Term{1}}}}), .delay = delay};
  }
  LogPiece read_log(Duration patience) {
    return LogSource(config_, config_.cluster_id()).read({5}, patience);
  }

  const storage::Scratch scratch_;
  config::Config config_ = [this] {
    config::Config formed;
    launch::form_local_cluster({.folder = scratch_ / "cluster"},
                               [&](const config::Config& config) { formed = config; });
    return formed;
  }();
  net::Loop loop_;
  std::list<ScriptedServer> servers_;
  std::jthread thread_;
};

// The first reply is lost, and server 3 restarts before the second try.
TEST_F(Tools, VerifyComparesOneEntryThoughItsMarkWasLoggedTwice) {
  serve([marks = std::make_shared<std::vector<std::string>>()](ServerId id, const wire::AdminCall& call) {
    if (call.verb == "verify_mark") {
      marks->push_back(call.arguments);
      return Line{marks->size() == 1 ? Status::retry : Status::ok};
    }
    const auto mark = std::find(marks->begin() + (id.value == 3 ? 1 : 0), marks->end(), call.arguments);
    return Line{.body = json{{"digest", std::to_string(mark - marks->begin())}}.dump()};
  });
  EXPECT_EQ(compare_replicas(config_, 60s).verdict(), Comparison::Verdict::same);
}

TEST_F(Tools, AfterAnOutageOneServerThatLacksTheLogMakesNoGap) {
  static constexpr Duration kPatience = 200ms;
  serve([calls = std::make_shared<int>()](ServerId /*id*/, const wire::AdminCall& /*call*/) {
    if (++*calls <= 3) return Line{.status = Status::retry, .delay = kPatience};
    return *calls == 4 ? Line{Status::view_lost} : entries();
  });
  EXPECT_EQ(read_log(kPatience).entries.size(), 1);
}

TEST_F(Tools, OneServerOfThreeNeverMakesAGap) {
  serve([calls = std::make_shared<int>()](ServerId id, const wire::AdminCall& /*call*/) {
    if (id.value == 2) return Line{Status::view_lost};
    return ++*calls < 8 ? Line{Status::retry} : entries();
  });
  EXPECT_EQ(read_log(0s).entries.size(), 1);
}

// A server records the copying of its log once for each connection.
TEST_F(Tools, ASearchForTheLeaderKeepsTheConnectionsToSlowerServers) {
  serve([](ServerId /*id*/, const wire::AdminCall& /*call*/) { return entries(); });
  admin::Client client(config_);
  client.call(ServerId{3}, "log_read");
  const int before = servers_.back().connections;
  client.find_leader();
  client.call(ServerId{3}, "log_read");
  EXPECT_EQ(servers_.back().connections, before);
}

TEST_F(Tools, ThereIsAGapOnceAllThatAnswerLackTheLog) {
  serve([](ServerId id, const wire::AdminCall& /*call*/) {
    return Line{id.value == 3 ? Status::retry : Status::view_lost};
  });
  EXPECT_TRUE(read_log(200ms).entries.empty());
}

TEST_F(Tools, AServerWhoseLogHasAHoleRightAfterTheEntryLacksTheLog) {
  serve([](ServerId /*id*/, const wire::AdminCall& /*call*/) {
    return Line{.body =
                    codec::encode(LogPiece{{{Index{5}, Term{1}}, {Index{6}, Term{2}}}, /*has_more=*/true})};
  });
  EXPECT_TRUE(read_log(0s).entries.empty());
}

TEST_F(Tools, AServerThatRefusesAtOnceDoesNotCutShortTheWaitForAThinLink) {
  serve([calls = std::make_shared<int>()](ServerId id, const wire::AdminCall& /*call*/) {
    if (++*calls > 9) return Line{Status::view_lost};  // Ends a test that would fail.
    return id.value == 3 ? Line{Status::retry} : entries(2500ms);
  });
  EXPECT_EQ(read_log(0s).entries.size(), 1);
}

// What servers show that have dropped the archive's last entry, which is 5, of term 7, and was reported.
struct Signs {
  uint64_t term = 8;
  Status changes = Status::view_lost;
  Line report{Status::invalid};
};

class AfterAGap : public Tools {
 protected:
  bool archive_stops(const Signs& signs) {
    const auto entry = [](uint64_t index, uint64_t term) {
      const state::Entry contents{.inputs = {{{}, state::Note{state::Stamp{1s}}}}};
      return consensus::Entry{{index}, {term}, consensus::Payload(codec::encode(contents))};
    };
    Archive archive(scratch_ / "backups");
    storage::make_folder(archive.folder());
    const storage::Path log = archive.log_folder(config_.cluster_id());
    LogWriter(log).append({{1s, entry(5, 7)}}, {}, {.term = {7}, .timed = {5}, .time = 1s});
    note_acknowledged(log, {.archive = read_log_head(log).archive, .through = {5}});
    serve([entry, signs, report = std::make_shared<Line>(signs.report)](ServerId /*id*/,
                                                                        const wire::AdminCall& call) {
      if (call.verb == "log_changes") return Line{signs.changes, ""};
      if (call.verb == "log_archived") report->body = call.arguments;
      if (call.verb == "log_reported") return *report;
      if (call.verb != "log_read") return Line{};
      const uint64_t first = json::parse(call.arguments).at("first");
      if (first == 5) return Line{Status::view_lost};
      // An archive that has carried on is given another entry, which ends the test.
      return Line{.body = codec::encode(LogPiece{{entry(9, first == 0 ? signs.term : signs.term + 1)}})};
    });
    EXPECT_THAT([&] { follow_log(config_, archive, {.patience = 0s}); },
                testing::ThrowsMessage<ArchiveParted>(testing::HasSubstr("lost writes")));
    EXPECT_TRUE(has_parted(log));
    return read_log_head(log).last.index == Index{5};
  }
  static Line row(uint64_t through) { return {.body = json{{"through", through}}.dump()}; }
};

TEST_F(AfterAGap, ALowerTermStopsTheArchive) { EXPECT_TRUE(archive_stops({.term = 6})); }
TEST_F(AfterAGap, SoDoesAForcedElection) { EXPECT_TRUE(archive_stops({.term = 1'000'005})); }
TEST_F(AfterAGap, SoDoOtherChanges) { EXPECT_TRUE(archive_stops({.changes = Status::conflict})); }
TEST_F(AfterAGap, SoDoesAnOlderReport) { EXPECT_TRUE(archive_stops({.report = row(4)})); }
TEST_F(AfterAGap, SoDoesAMissingReport) { EXPECT_TRUE(archive_stops({.report = row(0)})); }
TEST_F(AfterAGap, ItGoesOnIfTheReportIsThere) { EXPECT_FALSE(archive_stops({.report = row(5)})); }
TEST_F(AfterAGap, OrIfTheChangesAgree) {
  EXPECT_FALSE(archive_stops({.changes = Status::ok, .report = row(0)}));
}
TEST_F(AfterAGap, OrIfTheLeaderIsTooOldToTell) { EXPECT_FALSE(archive_stops({})); }

}  // namespace
}  // namespace larch::recovery
