#include "tree/transaction/guesses.h"

namespace larch {
namespace {

// Replicas must agree on this, so it can never change. No key has two zeros together.
std::string text_of(const Result& answer) {
  std::string text = answer.key.bytes;
  text.push_back(static_cast<char>(answer.number));
  return answer.value ? text.append(*answer.value) : text;
}

}  // namespace

std::optional<Guess> guess_at(const Read& read) {
  return std::visit(
      [](const auto& held) -> std::optional<Guess> {
        if constexpr (std::is_constructible_v<decltype(Guess::read), decltype(held)>) return Guess{held};
        return std::nullopt;
      },
      read);
}

Read question_of(const Guess& guess) {
  return std::visit([](const auto& held) { return Read(held); }, guess.read);
}

const Key& subject_of(const Guess& guess) {
  return std::visit([](const auto& held) -> const Key& { return held.key; }, guess.read);
}

std::optional<Condition> test_of(const Read& read, const Result& answer) {
  if (const auto* get = std::get_if<Get>(&read))
    return Condition{get->key, answer.value ? Test::equals : Test::no_value, answer.value.value_or("")};
  if (const auto* data = std::get_if<Data>(&read)) {
    return answer.number == 0 ? Condition{data->key, Test::absent}
                              : Condition{data->key, Test::data_gives, text_of(answer)};
  }
  if (const auto* order = std::get_if<Order>(&read))
    return Condition{order->key, order->reverse ? Test::order_back_gives : Test::order_gives,
                     text_of(answer)};
  if (const auto* query = std::get_if<Query>(&read))
    return Condition{query->key, query->reverse ? Test::query_back_gives : Test::query_gives,
                     text_of(answer)};
  return std::nullopt;
}

Read question_of(const Condition& condition) {
  const Test test = condition.test;
  if (tests_one_value(test)) return Get{condition.key};
  if (test <= Test::data_gives) return Data{condition.key};
  if (test <= Test::order_back_gives) return Order{condition.key, test == Test::order_back_gives};
  return Query{condition.key, test == Test::query_back_gives};
}

bool is_met(const Condition& condition, const Result& answer) {
  switch (condition.test) {
    case Test::equals:
      return answer.value == condition.value;
    case Test::has_value:
    case Test::no_value:
      return answer.value.has_value() == (condition.test == Test::has_value);
    case Test::exists:
    case Test::absent:
      return (answer.number != 0) == (condition.test == Test::exists);
    default:
      return text_of(answer) == condition.value;
  }
}

void check_guess(const Condition& guess) {
  if (guess.test <= Test::same_answer) return check(guess);
  check(question_of(guess));
  check_value(guess.value);
}

}  // namespace larch
