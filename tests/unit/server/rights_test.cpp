#include <gtest/gtest.h>

#include <random>

#include "server/reads/read_job.h"
#include "server/rights/reading.h"
#include "support/memory_store.h"
#include "tree/transaction/guesses.h"

namespace larch::server {
namespace {

RightsPtr ward() { return Rights::parse("read ^A(2),^A(2,1),^C; write ^B(1,2),door"); }

TEST(Rights, ThatAreCommonPermitWhatBothDo) {
  EXPECT_EQ(Rights::common_to("", "watch"), "watch");
  EXPECT_EQ(Rights::common_to("backup", "watch"), "watch");
  EXPECT_EQ(Rights::common_to("read all", "write all"), "read all");
  EXPECT_EQ(Rights::common_to("read ^A", "read ^B"), "nothing");
  EXPECT_EQ(Rights::common_to("read ^A(2,1,3); write ^B,^C", ward()->text()),
            "read ^A(2,1,3),^C; write ^B(1,2)");
}

TEST(Rights, LeaveTheRestOfASpanUnwritable) {
  const Span all = Span::subtree(Key::of("B"));
  const Span writable = Span::subtree(Key::of("B", 1, 2));
  EXPECT_EQ(ward()->unwritable_parts({all}),
            (std::vector<Span>{{all.begin, writable.begin}, {writable.end, all.end}}));
  EXPECT_TRUE(ward()->unwritable_parts({writable}).empty());
}

std::vector<Key> all_keys() {
  std::vector<Key> keys = {Key::of("A"), Key::of("B"), Key::of("C")};
  for (size_t next = 0; keys[next].depth() < 3; ++next) {
    for (const int subscript : {1, 2, 3}) keys.push_back(keys[next].child(subscript));
  }
  return keys;
}

// Every read of every key, each with a fill around it and as a claim's question. Only hidden nodes vary.
std::vector<std::string> all_answers(uint64_t seed) {
  std::mt19937_64 random(seed);
  state::Changes changes;
  for (const Key& key : all_keys()) {
    if (ward()->may_read(key)) {
      changes.nodes[key.bytes] = "open";
    } else if (seed != 0 && random() % 4 == 0) {
      changes.nodes[key.bytes] = std::to_string(random());
    }
  }
  state::MemoryStore store;
  store.write(changes);
  const state::Machine machine(store);
  std::vector<std::string> answers;
  for (const Key& key : all_keys()) {
    for (const bool reverse : {false, true}) {
      for (const Read& read : std::vector<Read>{Get{key}, Data{key}, Order{key, reverse}, Query{key, reverse},
                                                Page{.root = key, .reverse = reverse}}) {
        ReadList question;
        question.add(read);
        ReadJob job{
            .reads = {.reads = {Claim{.questions = question.packed()}, read},
                      .fill = wire::FillRequest{Span::subtree(Key::of(key.name())), key.bytes, reverse, 4096},
                      .rights = ward()}};
        if (const std::optional<Guess> guess = guess_at(read)) job.reads.reads.emplace_back(*guess);
        run(machine, job);
        if (std::holds_alternative<Get>(read)) {
          EXPECT_EQ(job.answers.results.at(1).value == "open", ward()->may_read(key));
        }
        answers.push_back(codec::encode(job.answers));
      }
    }
  }
  return answers;
}

TEST(Rights, NoAnswerOrFillDependsOnWhatMayNotBeRead) {
  const std::vector<std::string> alone = all_answers(0);
  for (uint64_t seed = 1; seed <= 5; ++seed) EXPECT_TRUE(all_answers(seed) == alone) << seed;
}

TEST(Rights, EveryPartOfARequestIsJudged) {
  const auto requests_about = [](const Key& key) {
    const Key own = Key::of("B", 1, 2, "own");
    ReadList proof;
    proof.add(Get{key});
    return std::vector<Command>{Update(Kill{key}),
                                Merge{key, own},
                                Merge{own, key},
                                Lock{{own, key}, LockMode::shared},
                                Atomic{{{key, larch::Test::exists}}},
                                Atomic{{}, {Set{own}, Set{key}}},
                                Batch{{Set{key}}},
                                Batch{.locks = {{{key}}}},
                                CommitPart{.updates = {Set{key}}},
                                Commit{{{key, larch::Test::equals}}},
                                Commit{.updates = {Increment{key}}},
                                Commit{.locks = {Lock{{key}}}},
                                Commit{.locks = {BriefLock{{{key}}}}},
                                Commit{.proof = {proof.packed()}},
                                Commit{.guesses = {{key, larch::Test::order_gives}}},
                                Commit{.cover = {Span::subtree(key)}}};
  };
  for (const Command& command : requests_about(Key::of("B", 1, 2, 3)))
    EXPECT_FALSE(ward()->refusal_of(command));
  for (const Key& key : {Key::of("B", 1), Key::of("B", 1, 20), Key::of("BB", 1, 2)}) {
    for (const Command& command : requests_about(key)) EXPECT_TRUE(ward()->refusal_of(command));
  }
  EXPECT_TRUE(ward()->may_lock(Key::of(local_lock_name("door"), 1)));
  EXPECT_FALSE(Rights::parse("read all")->may_lock(Key::of(local_lock_name("door"))));
}

TEST(Rights, AConflictNamesNoHiddenNode) {
  wire::Reply reply{.result = {.status = Status::conflict, .key = Key::of("A", 1)}};
  hide_unreadable(ward(), reply);
  EXPECT_TRUE(reply.result.key.empty());
}

TEST(Rights, TextThatIsNotUnderstoodPermitsNothing) {
  for (const char* text : {"read", "read ^A;", "read ^A; erase ^B", "read ^A(\"\")", "watch; read all"}) {
    EXPECT_THROW(Rights::parse(text), Error) << text;
    EXPECT_FALSE(Rights::of(text)->may_read(Key::of("A")));
  }
}

}  // namespace
}  // namespace larch::server
