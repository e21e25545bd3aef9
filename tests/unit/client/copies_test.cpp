#include "client/copies.h"

#include <gtest/gtest.h>

#include <mutex>
#include <random>
#include <thread>

#include "cache/lookup.h"
#include "cache/shared_ranges.h"

namespace larch::client {
namespace {

// Each version has other keys and another size, and all its values are alike.
std::shared_ptr<const cache::Range> version(uint64_t number) {
  Nodes nodes;
  const std::string value(1 + number * 37 % 900, static_cast<char>(number));
  for (uint64_t child = 0; child < 20 + number % 7; ++child)
    nodes.add({Key::of("A", static_cast<int64_t>(child * (1 + number % 3)), "x").bytes, true, value});
  return cache::Range::make(Span::subtree(Key::of("A")), nodes);
}

std::vector<Read> reads() {
  const Key root = Key::of("A");
  return {Get{root.child(6, "x")},
          Data{root.child(12)},
          Order{root.child(""), true},
          Query{root.child(7)},
          Page{.root = root},
          Page{.root = root, .scope = Scope::children},
          Page{.root = root, .scope = Scope::children, .reverse = true}};
}

Result answer_of(const cache::Range& range, const Read& read) {
  return std::get<Result>(cache::look_up([&](cache::Position /*any*/) { return &range; }, read));
}

TEST(SharedCopies, NeverAnswerFromMemoryThatTheAgentIsUsingAgain) {
  auto [table, descriptor] = cache::LeaseTable::shared(32 << 10);
  table.set_lease_end(kNever);
  std::mutex mutex;
  wire::Copy latest;
  std::jthread agent([&, table = table](const std::stop_token& stop) mutable {
    cache::SharedRanges room(table);
    auto next = version(1);
    for (uint64_t generation = 1; !stop.stop_requested(); ++generation) {
      const auto range = room.share(std::move(next));
      table.set_generation(0, generation);
      {
        const std::lock_guard lock(mutex);
        latest = {.generation = generation, .span = range->span(), .shared = range->extent()};
      }
      next = version(generation + 1);  // Time for some reads.
      table.set_generation(0, 0);
    }
  });

  Copies copies(1 << 20);
  copies.reset(cache::LeaseTable::mapped(descriptor));
  for (int rounds = 0, answered = 0; rounds < 3000 || answered == 0; ++rounds) {
    wire::Copy copy = (std::lock_guard(mutex), latest);
    const uint64_t generation = copy.generation;
    copies.add({}, std::move(copy));
    const Read read = reads()[rounds % reads().size()];
    std::vector<Result> answers;
    for (std::optional<Result> answer; answers.size() < 200 && (answer = copies.answer({}, read));)
      answers.push_back(std::move(*answer));
    answered += static_cast<int>(answers.size());
    const Result expected = answer_of(*version(generation), read);
    for (const Result& answer : answers) ASSERT_TRUE(answer == expected) << generation;
  }
}

TEST(SharedCopies, SurviveAnyBytes) {
  cache::LeaseTable table = cache::LeaseTable::in_memory(32 << 10);
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  int answered = 0;
  for (uint64_t number = 0; number < 3000; ++number) {
    const auto range = cache::SharedRanges(table).share(version(number * 900));
    for (int flips = 0; flips < 5; ++flips)
      table.room()[random() % range->content_bytes()] = static_cast<char>(random() % 4 == 0 ? 0 : random());
    for (const Read& read : reads()) {
      int seeks = 0;  // Copies finds that the range is revoked.
      try {
        cache::look_up([&](cache::Position /*any*/) { return ++seeks < 100 ? range.get() : nullptr; }, read);
        ++answered;
      } catch (const std::exception&) {
      }
    }
  }
  EXPECT_GT(answered, 1000);
}

}  // namespace
}  // namespace larch::client
