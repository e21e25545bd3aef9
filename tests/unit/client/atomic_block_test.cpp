#include "client/transaction/atomic_block.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "client/walk.h"
#include "tree/map_reader.h"
#include "tree/range_condition.h"

namespace larch {
namespace {

using Tree = MapReader::Map;

void apply_to(Tree& tree, const Update& update) {
  const std::string& key = key_of(update).bytes;
  if (std::holds_alternative<Kill>(update)) {
    std::erase_if(tree, [&](const auto& node) { return node.first.starts_with(key); });
  } else if (const auto value = updated_value(update, MapReader(tree).get(key))) {
    tree[key] = *value;
  } else {
    tree.erase(key);
  }
}

Result answer_of(const Tree& tree, const Read& read) {
  MapReader reader(tree);
  return evaluate(reader, read);
}

// A database of one session, whose answers come when the test says.
class MapSession final : public AsyncSession {
 public:
  void read(Read read, Callback done) override {
    due_.emplace_back([this, read, done] { done(answer_of(tree, read)); });
  }
  std::optional<Result> try_read(const Read& /*read*/) override { return std::nullopt; }
  void execute(Command command, Callback /*done*/) override { group = std::get<Atomic>(command); }
  void cancel_lock() override {}
  void abandon() override {}
  SessionId id() const override { return {}; }
  SessionState state() const override { return SessionState::live; }

  void answer_all() {
    for (; !due_.empty(); due_.pop_front()) due_.front()();
  }

  Tree tree;
  std::optional<Atomic> group;

 private:
  std::deque<std::function<void()>> due_;
};

class AtomicBlocks : public testing::Test {
 protected:
  int64_t below(uint64_t bound) { return static_cast<int64_t>(random_() % bound); }
  Key any_key() {
    Key key = Key::of(below(4) == 0 ? "B" : "A");
    for (int64_t depth = below(4); depth > 0; --depth) key.append(below(3));
    return key;
  }
  Update any_update() {
    const std::array<Update, 8> updates = {Kill{any_key()},      Zkill{any_key()},
                                           Zkill{any_key()},     Set{any_key(), "1"},
                                           Set{any_key(), "2"},  Set{any_key(), "3"},
                                           Increment{any_key()}, SetPiece{any_key(), "p", "^", 2, below(3)}};
    return updates.at(static_cast<size_t>(below(updates.size())));
  }
  Read any_read() {
    const bool reverse = below(2) == 0;
    const Key from = below(3) == 0 ? any_key().child("") : any_key();
    const Page page{.root = below(8) == 0 ? Key() : any_key(),
                    .scope = below(2) == 0 ? Scope::children : Scope::subtree,
                    .reverse = reverse,
                    .values = below(2) == 0,
                    .limit = static_cast<uint32_t>(1 + below(5))};
    const std::array<Read, 7> reads = {Get{any_key()},
                                       Data{any_key()},
                                       Order{from, reverse},
                                       Query{from, reverse},
                                       Order{{}, reverse},
                                       page,
                                       page};
    return reads.at(static_cast<size_t>(below(reads.size())));
  }

  // A page stands for its whole walk.
  static Result whole_answer(const Tree& tree, Read read) {
    if (auto* page = std::get_if<Page>(&read)) page->limit = kMaxPageNodes;
    return answer_of(tree, read);
  }
  Result ask(const Read& read) {
    Result answer;
    if (const auto* pages = std::get_if<Page>(&read)) {
      AsyncWalk walk(block_, *pages);
      for (bool more = true; more; session_.answer_all()) {
        walk.next([&](const Result& page) {
          answer.nodes.packed += page.nodes.packed;
          more = page.flag;
        });
      }
    } else {
      block_->read(read, [&](Result result) { answer = std::move(result); });
      session_.answer_all();
    }
    return answer;
  }
  bool conditions_hold(const Tree& tree) const {
    MapReader reader(tree);
    size_t bytes = 0;
    return std::ranges::all_of(session_.group.value().conditions, [&](const Condition& condition) {
      return RangeCondition::of(condition).holds(reader, bytes);
    });
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  MapSession session_;
  std::shared_ptr<AtomicBlock> block_ = std::make_shared<AtomicBlock>(session_);
};

TEST_F(AtomicBlocks, ABlockThatCommitsWouldHaveReadTheSameAtThatInstant) {
  size_t commits = 0;
  constexpr size_t kRounds = 4000;
  for (size_t round = 0; round < kRounds; ++round) {
    for (int i = 0; i < 8; ++i) apply_to(session_.tree, any_update());
    block_ = std::make_shared<AtomicBlock>(session_);
    Tree inside = session_.tree;
    Tree disturbed = session_.tree;
    apply_to(disturbed, any_update());
    Tree serial = disturbed;
    bool same_if_serial = true;
    for (int step = 0; step < 10; ++step) {
      if (below(2) == 0) {
        const Update update = any_update();
        ASSERT_TRUE(block_->write(update).ok());
        apply_to(inside, update);
        apply_to(serial, update);
      } else {
        const Read read = any_read();
        const Result answer = ask(read);
        ASSERT_EQ(answer, whole_answer(inside, read)) << "round " << round << ", read " << read.index();
        same_if_serial = same_if_serial && answer == whole_answer(serial, read);
      }
    }
    block_->commit([](const Result& /*result*/) {});
    check(session_.group.value());
    ASSERT_TRUE(conditions_hold(session_.tree)) << "round " << round;
    if (!conditions_hold(disturbed)) continue;
    ASSERT_TRUE(same_if_serial) << "round " << round;
    ++commits;
  }
  EXPECT_GT(commits, kRounds / 2);
  EXPECT_LT(commits, kRounds);
}

TEST_F(AtomicBlocks, APipelinedReadMissesLaterWritesAndHoldsUpTheCommit) {
  const Key key = Key::of("A");
  Result answer{.number = 99};
  block_->read(Data{key}, [&](Result result) { answer = std::move(result); });
  block_->write(Set{key, "later"});
  block_->commit([](const Result& /*result*/) {});
  EXPECT_FALSE(session_.group);
  session_.answer_all();
  EXPECT_EQ(answer.number, 0);
  EXPECT_FALSE(conditions_hold({{key.bytes, "theirs"}}));
}

TEST(RangeConditions, AreBoundedAndRefuseNonsense) {
  const auto status_of = [](const Atomic& group) {
    try {
      check(group);
      return Status::ok;
    } catch (const Error& error) {
      return error.status();
    }
  };
  const auto on = [](Read read) {
    return Condition{{}, larch::Test::same_answer, codec::encode(RangeCondition{std::move(read)})};
  };
  EXPECT_EQ(status_of({{on(Page{})}}), Status::ok);
  EXPECT_EQ(status_of({{on(Page{}), on(Data{Key::of("A")})}}), Status::limit);
  EXPECT_EQ(status_of({{on(Page{.view = {1}})}}), Status::invalid);
  EXPECT_EQ(status_of({{on(Get{})}}), Status::invalid);
  EXPECT_EQ(status_of({{{{}, larch::Test::same_answer, "nonsense"}}}), Status::invalid);

  const Tree tree = {{Key::of("A").bytes, std::string(kMaxValueBytes, 'x')}};
  MapReader reader(tree);
  const Get get{Key::of("A")};
  size_t bytes_read = kMaxConditionBytes - kMaxValueBytes / 2;
  EXPECT_THROW(RangeCondition::of(same_answer(get, answer_of(tree, get))).holds(reader, bytes_read), Error);
}

}  // namespace
}  // namespace larch
