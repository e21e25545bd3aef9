#include <algorithm>
#include <filesystem>

#include "driver.h"
#include "state/ledger.h"
#include "state/merges/merge_marks.h"
#include "storage/rocks/rocks_store.h"
#include "tree/map_reader.h"

namespace larch::state {
namespace {

using Tree = MapReader::Map;

bool holds(const Tree& tree, const Condition& condition) {
  const auto node = tree.find(condition.key.bytes);
  const bool exists = std::any_of(tree.begin(), tree.end(), [&](const auto& other) {
    return other.first.starts_with(condition.key.bytes);
  });
  if (condition.test == Test::equals) return node != tree.end() && node->second == condition.value;
  if (condition.test == Test::exists || condition.test == Test::absent) {
    return exists == (condition.test == Test::exists);
  }
  return (node != tree.end()) == (condition.test == Test::has_value);
}

Result run(Tree& tree, const Update& update) {
  const std::string& key = key_of(update).bytes;
  if (std::holds_alternative<Kill>(update)) {
    std::erase_if(tree, [&](const auto& node) { return node.first.starts_with(key); });
    return {};
  }
  const auto value = updated_value(update, MapReader(tree).get(key));
  tree.erase(key);
  if (value) tree[key] = *value;
  return {Status::ok, std::holds_alternative<Increment>(update) ? value : std::nullopt};
}

Result run(Tree& tree, const Merge& merge) {
  for (const auto& [key, value] : Tree(tree)) {
    if (!key.starts_with(merge.source.bytes)) continue;
    const std::string copy = merge.destination.bytes + key.substr(merge.source.bytes.size());
    check_node(copy);
    tree[copy] = value;
  }
  return {};
}

Result run(Tree& tree, const Atomic& atomic) {
  for (size_t position = 0; position < atomic.conditions.size(); ++position) {
    if (!holds(tree, atomic.conditions[position])) return {Status::condition_failed, {}, position};
  }
  Result result;
  for (const Update& update : atomic.updates) {
    if (const auto sum = run(tree, update).value) result.nodes.add({key_of(update).bytes, true, *sum});
  }
  return result;
}

// Failures have no message.
Result run_whole_or_not_at_all(Tree& tree, const Command& command) {
  try {
    check(command);
    Tree changed = tree;
    Result result = std::holds_alternative<Update>(command)  ? run(changed, std::get<Update>(command))
                    : std::holds_alternative<Merge>(command) ? run(changed, std::get<Merge>(command))
                                                             : run(changed, std::get<Atomic>(command));
    tree = changed;
    return result;
  } catch (const Error& error) {
    return {error.status()};
  }
}

struct Coverage {
  size_t steps_amid_merges = 0;
  size_t steps_amid_kills = 0;
  size_t retries = 0;
  size_t steps_with_marks = 0;
  size_t merges_over_limit = 0;
  size_t view_reads = 0;
};

class TreeComparison {
 public:
  TreeComparison(uint64_t seed, Store& store, Coverage& seen)
      : dice_(seed), driver_(shrunken(), &store), store_(store), seen_(seen) {
    while (clients_.size() < 6) clients_.push_back({driver_.open()});
  }

  void step() {
    std::vector<Input> inputs;
    for (Writer& writer : clients_) {
      if (dice_.one_in(step_odds_)) inputs.push_back({kAttachment, MergeStep{}});
      if (dice_.one_in(2)) continue;
      if (!writer.refused || dice_.one_in(30)) writer.command = next_command(writer);
      const wire::Request request = writer.client.request(writer.command);
      inputs.push_back(dice_.one_in(2) ? Input{kAttachment, request}
                                       : Input{kAttachment, Advised{request, {.is_short_of_space = true}}});
    }
    wire::Ping ping;
    for (const Writer& writer : clients_) ping.sessions.push_back(writer.client.credentials);
    inputs.push_back({kAttachment, ping});
    if (!driver_.apply(std::move(inputs), kMaxTick).merging.empty()) ++seen_.steps_amid_merges;
    for (Writer& writer : clients_) {
      if (const auto result = driver_.receive(writer.client)) compare_reply(writer, *result);
    }
    if (dice_.one_in(20)) driver_.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    if (dice_.one_in(40)) restart();
    if (store_.cursor(all_marks())->seek("")) ++seen_.steps_with_marks;
    if (!Rows(store_).only<std::vector<RunningKill>>(Table::running_kills).empty()) ++seen_.steps_amid_kills;
    compare_reads();
  }

  void compare_store(Store& store) {
    driver_.finish_merges();
    driver_.pass(1s);
    EXPECT_EQ(evaluate(store, Page{}), expected(tree_, Page{}));
    EXPECT_FALSE(store.cursor(all_marks())->seek(""));
  }

 private:
  struct Writer {
    Client client;
    Command command;
    bool refused = false;
    ViewId view;
    Tree in_view;
  };

  static Result expected(const Tree& tree, const Read& read) {
    MapReader reader(tree);
    return evaluate(reader, read);
  }

  Command next_command(const Writer& writer) {
    if (dice_.one_in(12)) return Merge{random_name(dice_, 3), random_name(dice_, 1)};
    if (dice_.one_in(30)) return Kill{random_name(dice_, 1)};
    if (!dice_.one_in(15)) return random_write(dice_);
    return writer.view ? Command(CloseView{writer.view}) : Command(OpenView{});
  }

  void compare_reply(Writer& writer, Result result) {
    writer.refused = result.status == Status::retry;
    if (writer.refused) {
      ++seen_.retries;
    } else if (spans_written(writer.command).empty() && !std::holds_alternative<Atomic>(writer.command)) {
      ASSERT_TRUE(result.ok());
      writer.view = {result.number};
      writer.in_view = tree_;
    } else {
      if (!result.ok()) result.value.reset();
      ASSERT_EQ(result, run_whole_or_not_at_all(tree_, writer.command));
      if (result.status == Status::limit && std::holds_alternative<Merge>(writer.command))
        ++seen_.merges_over_limit;
    }
  }

  void restart() {
    driver_.restart();
    for (Writer& writer : clients_) {
      if (!writer.view) continue;
      ASSERT_EQ(driver_.machine().read(writer.client.id(), Page{.view = writer.view}).status,
                Status::view_lost);
      writer.view = {};
    }
  }

  Page random_page() {
    Page page{dice_.one_in(4) ? Key{} : random_name(dice_, 1),
              dice_.one_in(2) ? Scope::children : Scope::subtree};
    page.reverse = dice_.one_in(2);
    if (!page.root.empty() && dice_.one_in(2)) page.after = page.root.child(1);
    return page;
  }

  void compare_reads() {
    const Key key = random_name(dice_, 4);
    const bool reverse = dice_.one_in(2);
    for (const Read& read : std::vector<Read>{Page{}, random_page(), Get{key}, Data{key}, Order{key, reverse},
                                              Query{key, reverse}}) {
      ASSERT_EQ(driver_.machine().read({}, read), expected(tree_, read));
    }
    const Writer& writer = dice_.pick(clients_);
    if (!writer.view) return;
    Page page = random_page();
    page.view = writer.view;
    ASSERT_EQ(driver_.machine().read(writer.client.id(), page), expected(writer.in_view, page));
    ++seen_.view_reads;
  }

  Dice dice_;
  const size_t step_odds_ = size_t{4} << 2 * dice_.below(3);
  Driver driver_;
  Store& store_;
  Coverage& seen_;
  std::vector<Writer> clients_;
  Tree tree_;
};

void compare(uint64_t seed, Store& store, Coverage& seen) {
  TreeComparison comparison(seed, store, seen);
  for (int step = 0; step < 250; ++step) {
    comparison.step();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
  }
  comparison.compare_store(store);
}

void expect_every_path_taken(const Coverage& seen) {
  EXPECT_GT(std::min({seen.steps_amid_merges, seen.steps_with_marks, seen.retries, seen.merges_over_limit,
                      seen.view_reads}),
            5U);
}

TEST(TreeModel, TheMachineAgreesWithItInMemory) {
  Coverage seen;
  for (uint64_t seed = 1; seed <= 120 && !HasFailure(); ++seed) {
    MemoryStore store;
    compare(seed, store, seen);
  }
  expect_every_path_taken(seen);
  EXPECT_GT(seen.steps_amid_kills, 20U);
}

TEST(TreeModel, TheMachineAgreesWithItOnRocksDb) {
  std::string folder = testing::TempDir() + "larch-state-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  Coverage seen;
  for (uint64_t seed = 1001; seed <= 1010 && !HasFailure(); ++seed) {
    storage::RocksStore store(
        std::filesystem::path(folder) / std::to_string(seed),
        {.memory_bytes = 32 << 20, .create = true, .most_point_deletes = 8, .most_skips = 32});
    compare(seed, store, seen);
  }
  std::filesystem::remove_all(folder);
  expect_every_path_taken(seen);
}

TEST(Groups, TheirConditionsReadABoundedAmount) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  Client client = driver.open();
  driver.call(client, Set{Key::of("SCAN"), std::string(kMaxValueBytes, 'x')});
  const Condition exists{Key::of("SCAN"), larch::Test::has_value};
  EXPECT_EQ(driver.status(client, Atomic{std::vector(16, exists)}), Status::ok);
  EXPECT_EQ(driver.status(client, Atomic{std::vector(17, exists)}), Status::limit);
}

}  // namespace
}  // namespace larch::state
