#include "client/transaction/transaction.h"

#include <gtest/gtest.h>

#include "unit/client/tree_model.h"

namespace larch {
namespace {

using model::answer_of;
using model::apply_to;
using model::Tree;

class Transactions : public testing::Test, protected model::Calls {
 protected:
  // With `flaky_`, it often gives up, as when a caller is interrupted or can't wait.
  struct GaveUp : std::exception {};
  Result stored(const Read& read) {
    check(read);
    if (flaky_ && below(4) == 0) throw GaveUp();
    ++database_reads_;
    return answer_of(stored_, read);
  }
  template <class Call>
  Result insist(const Call& call) {
    for (;;) {
      try {
        return call([this](const Read& read) { return stored(read); });
      } catch (const GaveUp&) {
        continue;
      }
    }
  }
  Result read(const Read& read) {
    return insist([&](auto database) { return transaction_.read(read, database); });
  }
  Result read_as_of(Transaction::Snapshot& snapshot, const Read& read) {
    return insist([&](auto database) { return transaction_.read_as_of(snapshot, read, database); });
  }
  Result write(const Update& update) {
    return insist([&](auto database) { return transaction_.write(update, database); });
  }
  Result merge(const Merge& merge) {
    Transaction::MergeProgress progress;
    return insist([&](auto database) { return transaction_.merge(merge, database, progress); });
  }
  Result whole_answer(Read asked) {
    auto* page = std::get_if<Page>(&asked);
    if (page == nullptr) return read(asked);
    Result whole;
    for (bool more = true; more;) {
      const Result part = read(asked);
      EXPECT_FALSE(part.flag && part.nodes.empty());
      whole.nodes.packed += part.nodes.packed;
      page->after = part.key;
      more = part.flag;
    }
    return whole;
  }
  std::vector<Command> commit_requests() {
    return transaction_.commit_requests(true, [](const Provenance& /*any*/) { return LogPoint(); });
  }
  // Whether the leader would refuse the commit after this update.
  bool conflicts_with(const Update& update) {
    const std::vector<Command> requests = commit_requests();
    if (requests.empty()) return false;
    const ReadSpans::Unpacked reads = std::get<Commit>(requests.back()).reads.unpack();
    return overlaps_any(reads.keys.spans, span_of(update)) ||
           (removes(update) && overlaps_any(reads.occupied.spans, span_of(update)));
  }
  Tree committed(Tree tree) {
    for (const Command& request : commit_requests()) {
      for (const Update& update : updates_of(request)) apply_to(tree, update);
    }
    return tree;
  }

  Tree stored_;
  Transaction transaction_;
  bool flaky_ = false;
  size_t database_reads_ = 0;
};

TEST_F(Transactions, AnswerAndCommitAsAPlainTreeWould) {
  for (int round = 0; round < 3000; ++round) {
    SCOPED_TRACE(round);
    for (int i = 0; i < 12; ++i) apply_to(stored_, Set{any_key(), "7"});
    flaky_ = round % 2 == 0;
    transaction_ = {};
    std::vector<Tree> levels = {stored_};
    Transaction::Snapshot of_walk;
    Tree at_walk = stored_;
    for (int step = 0; step < 40; ++step) {
      Tree& inside = levels.back();
      if (const int64_t kind = below(24); kind < 10) {
        const Update update = any_update();
        apply_to(inside, update);
        const bool is_increment = std::holds_alternative<Increment>(update);
        ASSERT_EQ(write(update), is_increment ? answer_of(inside, Get{key_of(update)}) : Result());
      } else if (kind == 10) {
        const Increment increment{any_key()};
        apply_to(inside, increment);
        ASSERT_TRUE(transaction_.add(increment).ok());
      } else if (kind == 11) {
        const Merge copy = any_merge();
        apply_to(inside, copy);
        ASSERT_TRUE(merge(copy).ok());
      } else if (kind == 12) {
        transaction_.begin_level();
        levels.push_back(Tree(inside));
      } else if (kind == 13 && levels.size() > 1 && below(2) == 0) {
        transaction_.commit_level();
        levels.erase(levels.end() - 2);
      } else if (kind == 13) {
        levels.resize(1 + static_cast<size_t>(below(levels.size())));
        transaction_.roll_back(levels.size() - 1);
        of_walk = transaction_.snapshot();
        at_walk = levels.back();
      } else if (kind == 14) {
        of_walk = transaction_.snapshot();
        at_walk = inside;
      } else if (const Read old = any_read(); kind < 18 && !std::holds_alternative<Page>(old)) {
        ASSERT_EQ(read_as_of(of_walk, old), answer_of(at_walk, old));
      } else {
        const Read asked = any_read();
        ASSERT_EQ(whole_answer(asked), model::whole_answer(inside, asked)) << "read " << asked.index();
      }
    }
    stored_ = committed(stored_);
    ASSERT_EQ(stored_, levels.back());
  }
}

TEST_F(Transactions, OneThatCommitsWouldHaveDoneTheSameAtThatInstant) {
  constexpr int kRounds = 6000;
  int commits = 0;
  for (int round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    for (int i = 0; i < 8; ++i) apply_to(stored_, any_update());
    transaction_ = {};
    const Update intruder = any_update();
    Tree disturbed = stored_;
    apply_to(disturbed, intruder);
    Tree serial = disturbed;
    bool same_if_serial = true;
    for (int step = 0; step < 12; ++step) {
      if (below(3) > 0) {
        const Update update = any_update();
        apply_to(serial, update);
        const Result result = write(update);
        same_if_serial &= !result.value || result == answer_of(serial, Get{key_of(update)});
      } else {
        const Read asked = any_read();
        same_if_serial &= whole_answer(asked) == model::whole_answer(serial, asked);
      }
    }
    if (conflicts_with(intruder)) continue;
    ASSERT_TRUE(same_if_serial);
    ASSERT_EQ(committed(disturbed), serial);
    ++commits;
  }
  EXPECT_GT(commits, kRounds / 3);
}

TEST_F(Transactions, EmptyAQueueFromEitherEndWithAFewReadsForEachNode) {
  constexpr size_t kNodes = 2000;
  const Key queue = Key::of("Q");
  for (size_t i = 1; i <= kNodes; ++i) apply_to(stored_, Set{queue.child(i, "item"), ""});
  for (const bool reverse : {false, true}) {
    for (const Read& first :
         std::vector<Read>{Order{queue.child(""), reverse}, Query{queue.child(""), reverse},
                           Page{.root = queue, .reverse = reverse, .limit = 1}}) {
      transaction_ = {};
      database_reads_ = 0;
      for (size_t i = 1; i <= kNodes; ++i) {
        const Key next = queue.child(reverse ? kNodes + 1 - i : i);
        Transaction::Snapshot of_walk = transaction_.snapshot();
        ASSERT_TRUE(next.contains(read_as_of(of_walk, first).key));
        write(i % 2 == 0 ? Update(Kill{next}) : Zkill{next.child("item")});
      }
      EXPECT_TRUE(read(first).key.empty());
      EXPECT_LT(database_reads_, 12 * kNodes);
    }
  }
}

TEST_F(Transactions, ReadNothingForBlindWritesOrUnderAKill) {
  write(SetPiece{Key::of("A"), "x", "^", 2, 2});
  transaction_.add(Increment{Key::of("N")});
  write(Kill{Key::of("B")});
  write(Increment{Key::of("B", 1)});
  for (const Read& asked : std::vector<Read>{Data{Key::of("B")}, Order{Key::of("B", 1)}, Query{Key::of("B")},
                                             Page{.root = Key::of("B")}})
    EXPECT_TRUE(read(asked).ok());
  EXPECT_EQ(database_reads_, 0);
}

TEST_F(Transactions, AWriteThatIsRefusedChangesNothing) {
  const std::string value(kMaxValueBytes, 'x');
  int held = 0;
  while (write(Set{Key::of("A", held), value}).ok()) ++held;
  EXPECT_GE(held, 64);
  for (const Result& refusal : {write(Set{Key::of("B"), value}), merge({Key::of("B"), Key::of("A")})}) {
    EXPECT_EQ(refusal.status, Status::limit);
    EXPECT_TRUE(refusal.flag);
  }
  EXPECT_EQ(write(Set{Key::of("B", ""), ""}).status, Status::invalid);
  EXPECT_EQ(read(Data{Key::of("B")}).number, 0);
  EXPECT_EQ(read(Order{Key::of("A", ""), true}).key, Key::of("A", held - 1));
}

TEST_F(Transactions, GiveTheSumsOfTheirAddsTheKeysThatALargeReplyLeavesOut) {
  const Key first = Key::of("A", 1);
  const Key second = Key::of("A", 2);
  write(Set{Key::of("A"), "1"});
  write(SetPiece{first, "p", "^", 2, 2});
  for (const Key& key : {second, Key::of("A"), first, second}) ASSERT_TRUE(transaction_.add({key}).ok());
  Nodes bare;
  Nodes named;
  for (const auto& [key, sum] : {std::pair(first, "1"), std::pair(second, "8"), std::pair(second, "9")}) {
    bare.add({{}, true, sum});
    named.add({key.bytes, true, sum});
  }
  EXPECT_EQ(transaction_.with_keys(bare), named);
  EXPECT_EQ(transaction_.with_keys(named), named);
}

TEST_F(Transactions, AKillOfWhatWasSeenEmptyIsStillSent) {
  const Key record = Key::of("A", 1);
  transaction_.on_found_empty(record);
  write(Zkill{record.child(1)});
  EXPECT_TRUE(transaction_.has_writes());
  write(Kill{record});
  write(Zkill{record});
  apply_to(stored_, Set{record.child(2), "since"});
  EXPECT_TRUE(committed(stored_).empty());
}

TEST_F(Transactions, HoldOnlyTheLastWriteOfANode) {
  for (int i = 0; i < 1000; ++i) {
    write(Kill{Key::of("A", 1)});
    write(Increment{Key::of("A", 1, 2)});
    write(Increment{Key::of("N")});
  }
  EXPECT_EQ(updates_of(commit_requests().back()).size(), 3);
}

}  // namespace
}  // namespace larch
