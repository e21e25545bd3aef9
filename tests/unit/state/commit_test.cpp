#include "driver.h"
#include "state/ledger.h"
#include "state/merges/merged_reader.h"
#include "state/restore.h"
#include "state/views/verify_marks.h"
#include "support/known_issue.h"

namespace larch::state {
namespace {

using Contents = std::map<std::string, std::string>;

Contents nodes_in(Reader& reader, const Span& span) {
  Contents nodes;
  const auto cursor = reader.cursor(span);
  for (bool found = cursor->seek(span.begin); found; found = cursor->next())
    nodes.emplace(cursor->key(), cursor->value());
  return nodes;
}

class Replica {
 public:
  explicit Replica(const Options& options = {}, Store* store = nullptr) : driver(options, store) {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    client = driver.open();
  }
  Status status(const Command& command) {
    for (;; driver.step(10ms)) {
      if (const Status status = driver.status(client, command); status != Status::retry) return status;
    }
  }
  Contents tree() {
    Contents nodes;
    driver.machine().read_tree([&](Reader& reader) { nodes = nodes_in(reader, Span::subtree({})); });
    return nodes;
  }
  size_t hidden() { return nodes_in(driver.memory(), all_hidden()).size(); }

  Driver driver;
  Client client;
};

std::vector<Command> one_by_one(const std::vector<Update>& updates) {
  std::vector<Command> requests;
  requests.reserve(updates.size() + 1);
  Commit commit{.cover = spans_written(Atomic{.updates = updates})};
  for (const Update& update : updates)
    requests.emplace_back(CommitPart{commit.parts++, kMaxAtomicBytes, {update}});
  requests.emplace_back(commit);
  return requests;
}

std::vector<Update> many_sets(int64_t count, size_t bytes = 1) {
  std::vector<Update> updates;
  for (int64_t node = 0; node < count; ++node)
    updates.emplace_back(Set{Key::of("A", node), std::string(bytes, 'v')});
  return updates;
}

TEST(CommitInParts, DoesWhatOneGroupWouldAmongMergesAndRestartsAndLeavesNothingHidden) {
  size_t committed = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Replica in_parts(shrunken());
    Replica whole;
    for (int round = 0; round < 40; ++round) {
      std::vector<Update> updates;
      for (size_t count = 1 + dice.below(20); updates.size() < count;) {
        const Update update = random_update(dice);
        // A sum may be too large for a group though a later set replaces it.
        const auto* increment = std::get_if<Increment>(&update);
        if (is_valid(update) && (increment == nullptr || increment->by.size() == 1))
          updates.push_back(update);
      }
      const Contents before = in_parts.tree();
      Status status = Status::ok;
      for (const Command& request : one_by_one(updates)) {
        ASSERT_EQ(in_parts.tree(), before);
        status = in_parts.status(request);
        if (dice.one_in(10)) in_parts.driver.restart();
      }
      ASSERT_EQ(status == Status::ok, whole.status(Atomic{.updates = updates}) == Status::ok);
      if (status == Status::ok) ++committed;
      for (size_t count = dice.below(3); count > 0; --count) {
        const Command other = random_write(dice);
        ASSERT_EQ(in_parts.status(other), whole.status(other));
      }
      ASSERT_EQ(in_parts.tree(), whole.tree());
    }
    in_parts.driver.finish_merges();
    EXPECT_EQ(in_parts.tree(), whole.tree());
    EXPECT_EQ(in_parts.hidden(), 0U);
  }
  EXPECT_GT(committed, 1000U);
}

// A transaction that is on its way in.
struct Sender {
  Client client;
  std::vector<Update> updates;
  std::vector<Command> requests;
  size_t sent = 0;

  void plan(Dice& dice) {
    updates.clear();
    for (size_t count = 1 + dice.below(16); updates.size() < count;) {
      const Key key = dice.one_in(6) ? random_name(dice, 3) : random_name(dice, 2).child(dice.below(3));
      const std::vector<Update> kinds{Kill{key},      Kill{key},     Zkill{key},
                                      Increment{key}, Set{key, "7"}, SetPiece{key, "p", "^", 2, 2}};
      updates.push_back(dice.pick(kinds));
    }
    // As clients do, or a sum that is too large might fail a group though a later update replaces it.
    std::stable_partition(updates.begin(), updates.end(), std::not_fn(needs_old_value));
    requests = one_by_one(updates);
    sent = 0;
  }
};

TEST(CommitInParts, SeveralAtOnceAmongOtherWritesDoWhatGroupsWouldAndNoRestartChangesTheState) {
  size_t calls_amid_steps = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Replica steady(shrunken());
    Replica restarting(shrunken());
    Replica whole;
    const auto send = [&](Client& client, const Command& command) {
      Client twin = client;
      const Result result = steady.driver.call(client, command);
      EXPECT_EQ(restarting.driver.call(twin, command), result);
      return result.status;
    };
    std::array<Sender, 3> senders;
    for (Sender& sender : senders) {
      restarting.driver.open();
      sender.client = steady.driver.open();
      sender.plan(dice);
    }
    for (int round = 0; round < 1500; ++round) {
      if (dice.one_in(10)) restarting.driver.restart();
      if (dice.one_in(2 + seed % 12)) {
        for (Replica* replica : {&steady, &restarting}) replica->driver.step(10ms);
      } else if (dice.one_in(3)) {
        const Command other = random_write(dice);
        const Status status = send(steady.client, other);
        ASSERT_TRUE(status == Status::retry || status == whole.status(other));
      } else {
        Sender& sender = senders.at(dice.below(senders.size()));
        const Status status = send(sender.client, sender.requests[sender.sent]);
        if (status != Status::retry && ++sender.sent == sender.requests.size()) {
          ASSERT_EQ(status, whole.status(Atomic{.updates = sender.updates}));
          sender.plan(dice);
        }
      }
      calls_amid_steps += steady.driver.outcome().needs_commit_steps ? 1 : 0;
      ASSERT_EQ(restarting.tree(), whole.tree());
      const Key key = random_name(dice, 3);
      ASSERT_EQ(restarting.driver.get(key), whole.driver.get(key));
    }
    ASSERT_EQ(digest_of(steady.driver.memory()), digest_of(restarting.driver.memory()));
    steady.driver.pass(11s);
    steady.driver.finish_merges();
    EXPECT_EQ(nodes_in(steady.driver.memory(), Span::subtree({})), whole.tree());
    EXPECT_EQ(steady.hidden() + nodes_in(steady.driver.memory(), all_marks()).size(), 0U);
    const Rows rows(steady.driver.memory());
    for (const Table table : {Table::staged_updates, Table::outdated_spans, Table::blind_output,
                              Table::commit_turns, Table::purges}) {
      EXPECT_EQ(std::ranges::count(rows.all(), table, [](auto& row) { return Table{row.first[0]}; }), 0);
    }
  }
  EXPECT_GT(calls_amid_steps, 5000U);
}

TEST(CommitInParts, GivesTheSumsOfAddsThatWereWorkedOutAheadThoughOthersWriteOrItRestarts) {
  for (const bool restarts : {false, true}) {
    Replica replica(shrunken());
    Client other = replica.driver.open();
    std::vector<Update> updates;
    for (int64_t node = 0; node < 4; ++node) {
      const Key key = Key::of("A", node);
      ASSERT_EQ(replica.status(Set{key, std::to_string(node)}), Status::ok);
      updates.insert(updates.end(), {Increment{key}, SetExtract{key, "7", 2, 2}, Increment{key}});
    }
    const std::vector<Command> requests = one_by_one(updates);
    for (const Command& part : std::span(requests).first(updates.size()))
      ASSERT_EQ(replica.status(part), Status::ok);
    ASSERT_EQ(replica.driver.status(other, Set{Key::of("A", 1), "8"}), Status::ok);
    if (restarts) replica.driver.restart();
    std::vector<std::string> sums;
    const Result verdict = replica.driver.call(replica.client, requests.back());
    for (const NodeView& sum : verdict.nodes) sums.emplace_back(sum.value);
    EXPECT_EQ(sums, (std::vector<std::string>{"1", "18", "9", "98", "3", "38", "4", "48"}));
  }
}

TEST(CommitInParts, ChangesNothingIfNoReplyCouldHoldItsSums) {
  Replica replica;
  const std::string longest = "-." + std::string(42, '0') + "100000000000000001";
  Commit commit;
  for (int64_t node = 0; node < 250'000; ++node)
    commit.updates.emplace_back(Increment{Key::of("A", node), longest});
  Status status = Status::ok;
  for (const Command& request : in_parts(std::move(commit))) status = replica.status(request);
  EXPECT_EQ(status, Status::limit);
  EXPECT_EQ(replica.tree().size() + replica.hidden(), 0U);
}

// Notes the most keys that one entry reads, seeks, writes or clears.
class BusyStore final : public Store {
 public:
  std::optional<std::string> get(std::string_view key) override {
    ++keys_;
    return below.get(key);
  }
  std::unique_ptr<Cursor> cursor(Span span) override {
    ++keys_;
    return below.cursor(std::move(span));
  }
  void write(const Changes& changes) override {
    most_keys = std::max(most_keys, std::exchange(keys_, 0) + changes.cleared.size() + changes.nodes.size());
    below.write(changes);
  }
  Bookmark bookmark() override { return below.bookmark(); }
  Index durable_index() override { return below.durable_index(); }
  void start_flush() override { below.start_flush(); }
  std::shared_ptr<Reader> pin(Grip grip) override { return below.pin(grip); }

  MemoryStore below;
  size_t most_keys = 0;

 private:
  size_t keys_ = 0;
};

constexpr int64_t kMany = 20'000;

std::vector<Update> many(const std::function<Update(Key)>& update_of) {
  std::vector<Update> updates;
  for (int64_t node = 0; node < kMany; ++node) updates.push_back(update_of(Key::of("A", node)));
  return updates;
}

TEST(CommitInParts, NoEntryDoesMuchOfTheWorkWhateverTheUpdatesAndThoughThreeComeAtOnce) {
  using Value = std::optional<std::string>;
  const std::vector<std::pair<std::function<Update(Key)>, Value>> kinds{
      {[](Key key) { return Kill{std::move(key)}; }, std::nullopt},
      {[](Key key) { return Zkill{std::move(key)}; }, std::nullopt},
      {[](Key key) { return Increment{std::move(key)}; }, "3"},
      {[](Key key) {
         return SetPiece{std::move(key), "p", "^", 2, 2};
       },
       "v^p"},
      {[](Key key) {
         return SetExtract{std::move(key), "e", 2, 2};
       },
       "ve"},
      {[](const Key& key) {
         return Set{Key::of("G" + key.last_subscript()), ""};
       },
       "v"}};
  for (const auto& [update_of, value] : kinds) {
    BusyStore store;
    Replica replica({}, &store);
    for (const Command& request : in_parts({.updates = many_sets(kMany)})) replica.status(request);
    replica.driver.finish_merges();
    std::array clients{replica.driver.open(), replica.driver.open(), replica.driver.open()};
    for (const Command& request : in_parts({.updates = many(update_of)})) {
      for (Client& client : clients) {
        std::swap(replica.client, client);
        ASSERT_EQ(replica.status(request), Status::ok);
        std::swap(replica.client, client);
      }
    }
    EXPECT_EQ(replica.driver.get(Key::of("A", kMany - 1)), value);
    replica.driver.finish_merges();
    EXPECT_LT(store.most_keys, 8000U);
    const Contents left = nodes_in(store.below, Span::subtree(Key::of("A")));
    EXPECT_EQ(std::ssize(left), value ? kMany : 0);
    EXPECT_EQ(std::ranges::count(left, value.value_or(""), &Contents::value_type::second), std::ssize(left));
  }
}

TEST(CommitInParts, KnownIssueNorIfItsKillsMeetAMergeWhileTheDisksAreNearlyFull) {
  BusyStore store;
  Replica replica({}, &store);
  for (const Command& request : in_parts({.updates = many_sets(kMany)})) replica.status(request);
  const std::vector<Command> requests =
      in_parts({.updates = many([](Key key) { return Kill{std::move(key)}; })});
  for (const Command& part : std::span(requests).first(requests.size() - 1)) replica.status(part);
  replica.driver.apply(
      {{kAttachment, Advised{replica.client.request(requests.back()), {.is_short_of_space = true}}}});
  ASSERT_TRUE(replica.tree().empty());
  expect_broken(store.most_keys < 8000);
}

TEST(CommitInParts, OfIncrementsIsNotStarvedByKillsOfAllItsNodes) {
  Replica replica;
  Client killer = replica.driver.open();
  for (const Command& request :
       in_parts({.updates = many([](Key key) { return Increment{std::move(key)}; })})) {
    Status status = Status::retry;
    for (int tries = 0; tries < 30 && status == Status::retry; ++tries, replica.driver.step(10ms)) {
      replica.driver.call(killer, Update(Kill{Key::of("A")}));
      ASSERT_EQ(replica.driver.status(killer, Update(Set{Key::of("A", 7), "70"})), Status::ok);
      status = replica.driver.status(replica.client, request);
    }
    ASSERT_EQ(status, Status::ok);
  }
  EXPECT_EQ(replica.driver.get(Key::of("A", 7)), "71");
  EXPECT_EQ(replica.driver.status(killer, Update(Kill{Key::of("A")})), Status::ok);
}

TEST(CommitInParts, NorByManySmallWritesNorByOneBusyNodeThatHasMostOfThem) {
  for (const bool is_skewed : {false, true}) {
    Replica replica;
    Client writer = replica.driver.open();
    std::vector<Update> updates(is_skewed ? 40'000 : 0, Increment{Key::of("A", 0)});
    for (int64_t node = 0; node < 6000; ++node) updates.emplace_back(Increment{Key::of("A", node)});
    const std::vector<Command> requests = in_parts({.updates = updates});
    for (const Command& part : std::span(requests).first(requests.size() - 1)) replica.status(part);
    replica.driver.call(writer, Update(Kill{Key::of("A")}));
    int steps = 0;
    for (; steps < 20 && replica.driver.status(replica.client, requests.back()) == Status::retry; ++steps) {
      replica.driver.step(10ms);
      for (int64_t group = 0; group < (is_skewed ? 1 : 30); ++group) {
        Atomic sets;
        for (int64_t node = 0; node < 60; ++node)
          sets.updates.emplace_back(Set{Key::of("A", 60 * group + node), "7"});
        ASSERT_EQ(replica.driver.status(writer, sets), Status::ok);
      }
    }
    EXPECT_LT(steps, 20) << is_skewed;
    EXPECT_EQ(replica.driver.get(Key::of("A", 1)), "8");
  }
}

TEST(CommitInParts, OfKillsIsNotStarvedByCommitsWhoseSetsLieAroundThem) {
  Replica replica(shrunken());
  Driver& driver = replica.driver;
  Client loader = driver.open();
  const std::vector<Command> load = one_by_one(many_sets(20));
  const std::vector<Command> purge =
      one_by_one({Kill{Key::of("A", 1, 1)}, Kill{Key::of("A", 2, 1)}, Kill{Key::of("A", 3, 1)}});
  for (const Command& request : load) ASSERT_EQ(driver.status(loader, request), Status::ok);
  for (const Command& request : purge)
    ASSERT_EQ(driver.status(replica.client, request), &request == &purge.back() ? Status::retry : Status::ok);
  driver.finish_merges();
  for (const Command& request : load) driver.call(loader, request);
  ASSERT_EQ(driver.status(replica.client, purge.back()), Status::ok);
  EXPECT_EQ(driver.status(loader, load.back()), Status::ok);
}

TEST(CommitInParts, NorIsOneOfSets) {
  Replica replica(shrunken());
  Driver& driver = replica.driver;
  Client loader = driver.open();
  const std::vector<Command> load = one_by_one(many_sets(20));
  for (const Command& request : load) ASSERT_EQ(driver.status(loader, request), Status::ok);
  for (const Command& request : load)
    ASSERT_EQ(driver.status(replica.client, request), &request == &load.back() ? Status::retry : Status::ok);
  driver.finish_merges();
  for (const Command& request : load) driver.call(loader, request);
  EXPECT_EQ(driver.status(replica.client, load.back()), Status::ok);
}

TEST(CommitInParts, FailsByItsConditionsAndThenByTheSumsThatItWouldLeaveAtItsInstant) {
  const Key counter = Key::of("A", 7);
  const std::vector<std::tuple<std::string, larch::Test, Status>> cases{
      {"1", larch::Test::has_value, Status::ok},
      {"1E30", larch::Test::has_value, Status::limit},
      {"1E30", larch::Test::no_value, Status::condition_failed}};
  for (const auto& [at_commit, test, status] : cases) {
    Replica replica;
    Client other = replica.driver.open();
    replica.driver.call(other, Update(Set{counter, at_commit == "1" ? "1E30" : "1"}));
    const std::vector<Command> requests =
        in_parts({{{counter, test}}, many([](Key key) { return Increment{std::move(key)}; })});
    for (const Command& part : std::span(requests).first(requests.size() - 1)) replica.status(part);
    replica.driver.call(other, Update(Set{counter, at_commit}));
    EXPECT_EQ(replica.status(requests.back()), status);
    EXPECT_EQ(std::ssize(replica.tree()), status == Status::ok ? kMany : 1);
  }
}

TEST(CommitInParts, APurgePutsOffOnlyTestsThatCrossMuchOfItAndOutlastsARestore) {
  Replica replica;
  for (const auto& updates : {many_sets(kMany), many([](Key key) { return Kill{std::move(key)}; })}) {
    replica.driver.finish_merges();
    for (const Command& request : in_parts({.updates = updates})) replica.status(request);
  }
  Driver& driver = replica.driver;
  EXPECT_EQ(driver.status(replica.client, Atomic{{{Key::of("A", 7), larch::Test::absent}}}), Status::ok);
  EXPECT_EQ(driver.status(replica.client, Atomic{{{Key::of("A"), larch::Test::absent}}}), Status::retry);
  begin_anew(driver.memory(), driver.memory().bookmark(), 0);
  driver.restart();
  EXPECT_TRUE(replica.tree().empty());
  driver.finish_merges();
  EXPECT_TRUE(nodes_in(driver.memory(), Span::subtree({})).empty());
}

TEST(CommitInParts, OfAHundredThousandSetsCopiesNoneAtItsInstant) {
  Replica replica;
  for (const Command& request : in_parts({.updates = many_sets(100'000)}))
    ASSERT_EQ(replica.status(request), Status::ok);
  EXPECT_EQ(replica.driver.get(Key::of("A", 99'999)), "v");
  EXPECT_TRUE(nodes_in(replica.driver.memory(), Span::subtree({})).empty());
}

TEST(CommitInParts, IsDeniedIfAPartWritesWhatHasBeenForbiddenSince) {
  const Key between = Key::of("A", 2);
  const std::vector<std::pair<Update, Status>> cases{{Set{between.child(1), "v"}, Status::denied},
                                                     {Kill{between}, Status::denied},
                                                     {Set{Key::of("A", 3), "v"}, Status::ok}};
  for (const auto& [update, status] : cases) {
    Replica replica;
    ASSERT_EQ(replica.status(CommitPart{0, kMaxAtomicBytes, {Set{Key::of("A", 1), "v"}, update}}),
              Status::ok);
    EXPECT_EQ(
        replica.status(Commit{
            .parts = 1, .cover = {Span::subtree(Key::of("A"))}, .forbidden = {{Span::subtree(between)}}}),
        status);
    EXPECT_EQ(replica.tree().empty(), status == Status::denied);
  }
}

TEST(CommitInParts, WaitsForNoMergeThatLiesBetweenItsSets) {
  Replica replica(shrunken());
  ASSERT_EQ(replica.status(Atomic{.updates = many_sets(100)}), Status::ok);
  ASSERT_EQ(replica.status(Merge{Key::of("B", 5), Key::of("A")}), Status::ok);
  Status status = Status::ok;
  for (const Command& request : one_by_one({Set{Key::of("B", 0), "v"}, Set{Key::of("B", 9), "v"}})) {
    ASSERT_EQ(status, Status::ok);
    status = replica.driver.status(replica.client, request);
  }
  EXPECT_EQ(status, Status::ok);
  EXPECT_EQ(replica.tree().size(), 202U);
}

TEST(CommitInParts, InMoreGlobalsThanThereArePlacesCopiesNoneAtItsInstantEither) {
  Replica replica;
  Commit commit;
  for (int global = 0; global < 5000; ++global)
    commit.updates.emplace_back(Set{Key::of("G" + std::to_string(global), 1), "v"});
  for (const Command& request : in_parts(std::move(commit))) ASSERT_EQ(replica.status(request), Status::ok);
  EXPECT_TRUE(nodes_in(replica.driver.memory(), Span::subtree({})).empty());
  EXPECT_EQ(replica.driver.status(replica.client, Update(Kill{Key::of("G7")})), Status::ok);
  EXPECT_EQ(replica.driver.status(replica.client, Merge{Key::of("H"), Key::of("G8")}), Status::ok);
  const Contents all = replica.tree();
  EXPECT_EQ(all.size(), 5000U);
  for (int step = 0; step < 20; ++step) replica.driver.apply({{kAttachment, MergeStep{}}}, 10ms);
  EXPECT_EQ(nodes_in(replica.driver.memory(), Span::subtree({})), all);
  EXPECT_EQ(replica.hidden(), 0U);
}

TEST(CommitInParts, InManyGlobalsWaitsOnlyForThePartOfAMergeThatItSets) {
  Replica replica(shrunken());
  ASSERT_EQ(replica.status(Atomic{.updates = many_sets(100)}), Status::ok);
  ASSERT_EQ(replica.status(Merge{Key::of("B"), Key::of("A")}), Status::ok);
  replica.driver.apply({}, 200ms);  // For a fresh ration of copying.
  std::vector<Update> updates{Set{Key::of("A", 50), "new"}};
  for (int global = 0; global < 10; ++global)
    updates.emplace_back(Set{Key::of("G" + std::to_string(global)), "v"});
  for (const Command& request : one_by_one(updates))
    ASSERT_EQ(replica.driver.status(replica.client, request), Status::ok);
  EXPECT_EQ(replica.driver.get(Key::of("A", 50)), "new");
  EXPECT_EQ(replica.driver.get(Key::of("B", 50)), "v");
}

TEST(CommitInParts, PastALimitIsRefusedBeforeAnyIsSent) {
  for (const auto& updates : {many_sets(kMaxCommitUpdates + 1), many_sets(81, kMaxValueBytes)}) {
    try {
      in_parts({.updates = updates});
      ADD_FAILURE();
    } catch (const Error& error) {
      EXPECT_EQ(error.status(), Status::limit);
    }
  }
}

TEST(CommitInParts, ChangesNothingAndLeavesNothingIfItIsBrokenOff) {
  const std::vector<Command> requests = one_by_one(many_sets(2));
  Commit uncovered = std::get<Commit>(requests[2]);
  uncovered.cover.pop_back();
  const std::vector<std::function<void(Replica&)>> mishaps{
      [&](Replica& replica) { EXPECT_EQ(replica.status(uncovered), Status::invalid); },
      [&](Replica& replica) { EXPECT_EQ(replica.status(requests[1]), Status::unavailable); },
      [](Replica& replica) { replica.status(UnlockAll{}); },
      [](Replica& replica) { replica.driver.pass(61s, {replica.client}); },
      [](Replica& replica) { replica.driver.pass(11s); }};
  for (const auto& mishap : mishaps) {
    Replica replica;
    replica.status(requests[0]);
    replica.status(requests[1]);
    ASSERT_EQ(replica.hidden(), 2U);
    mishap(replica);
    EXPECT_EQ(replica.hidden(), 0U);
    EXPECT_NE(replica.status(requests[2]), Status::ok);
    EXPECT_TRUE(replica.tree().empty());
  }
}

TEST(Commit, TakesAndDropsItsLocksOnlyIfAllElseApplies) {
  Replica replica;
  Driver& driver = replica.driver;
  Client other = driver.open();
  const Lock kept = exclusive(Key::of("KEPT"));
  const Lock dropped = exclusive(Key::of("DROPPED"));
  const Result earlier = driver.call(replica.client, dropped);
  EXPECT_FALSE(driver.send(other, dropped));
  Commit commit{.conditions = {{Key::of("A"), larch::Test::has_value}}, .locks = {kept, undo(dropped)}};
  EXPECT_EQ(replica.status(commit), Status::condition_failed);
  EXPECT_FALSE(driver.receive(other));
  EXPECT_EQ(driver.outcome().counts.locks, 1U);

  commit.conditions.clear();
  EXPECT_GT(driver.call(replica.client, commit).number, earlier.number);
  EXPECT_TRUE(driver.receive(other).value().ok());
  EXPECT_EQ(driver.status(other, within(0ms, kept)), Status::lock_timeout);
}

TEST(Commit, SaysThatANameIsBusyOnlyIfACallWouldWaitForIt) {
  Driver driver({.max_locks = 2});
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  Client holder = driver.open();
  Client asker = driver.open();
  const auto look_at = [&](const char* name, bool is_new) {
    return driver.call(asker,
                       Commit{.locks = {BriefLock{exclusive(Key::of(name))}}, .leaves_warnings = {is_new}});
  };
  ASSERT_TRUE(driver.call(holder, exclusive(Key::of("A"))).ok());
  EXPECT_TRUE(look_at("A", true).flag);
  EXPECT_FALSE(look_at("A", false).flag);
  EXPECT_TRUE(look_at("FREE", true).ok());
  ASSERT_TRUE(driver.call(holder, exclusive(Key::of("B"))).ok());
  const Result beyond_limit = look_at("FREE", true);
  EXPECT_EQ(beyond_limit.status, Status::conflict);
  EXPECT_FALSE(beyond_limit.flag);
}

TEST(Commit, ThatUnlocksAndLocksAgainDoesNotPassAWaiter) {
  Replica replica;
  Client other = replica.driver.open();
  const Lock lock = exclusive(Key::of("A"));
  replica.status(lock);
  EXPECT_FALSE(replica.driver.send(other, lock));
  EXPECT_EQ(replica.status(Commit{.locks = {undo(lock), lock}}), Status::conflict);
  EXPECT_FALSE(replica.driver.receive(other));
}

TEST(Commit, NeverSwallowsTheWarningOfAnExpiredHolder) {
  Replica replica;
  Client dead = replica.driver.open();
  const Lock lock = exclusive(Key::of("A"));
  replica.driver.call(dead, lock);
  replica.driver.pass(11s, {replica.client});
  EXPECT_EQ(replica.status(Commit{.locks = {lock, undo(lock)}}), Status::conflict);
  EXPECT_TRUE(replica.driver.call(replica.client, lock).flag);
}

TEST(Commit, WithMalformedReadsIsInvalid) {
  Replica replica;
  const Span node = Span::node(Key::of("A"));
  const ReadSpans reads = ReadSpans::pack(Term{1}, {{{node}, {InputNumber{}}}});
  const ReadSpans out_of_order = ReadSpans::pack(Term{1}, {{{node, node}, {InputNumber{}, InputNumber{}}}});
  EXPECT_EQ(replica.status(Commit{.reads = {Term{1}, "nonsense"}}), Status::invalid);
  EXPECT_EQ(replica.status(Commit{.reads = out_of_order}), Status::invalid);
  EXPECT_EQ(replica.status(Commit{.reads = reads, .proof = {"nonsense"}}), Status::invalid);
  EXPECT_EQ(replica.status(Commit{.reads = reads}), Status::conflict);
}

}  // namespace
}  // namespace larch::state
