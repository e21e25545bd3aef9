#include "state/frozen/conditions.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace larch::state {
namespace {

// The most that the range conditions of one group may read. A page counts as its limit, another read as one.
constexpr size_t kMaxConditionNodes = 16384;
constexpr size_t kMaxConditionBytes = 4 << 20;

// The hash is logged, so it names its fields and stays the same if Result gains one.
std::string encoded(const Result& answer) {
  std::string bytes;
  codec::Encoder encoder(bytes);
  encoder.put(answer.value);
  encoder.put(answer.number);
  encoder.put(answer.flag);
  encoder.put(answer.key.bytes);
  encoder.put(answer.nodes.packed);
  return bytes;
}

RangeCondition range_in(const Condition& condition) {
  RangeCondition range;
  try {
    range = codec::decode<RangeCondition>(condition.value);
  } catch (const codec::Malformed&) {
    range.read = Claim{};
  }
  if (!is_plain(range.read)) throw Error(Status::invalid, "a range condition is malformed");
  check(range.read);
  if (const auto* page = std::get_if<Page>(&range.read); page != nullptr && page->view)
    throw Error(Status::invalid, "a condition can't be about a view");
  return range;
}

bool gives_same_answer(const RangeCondition& range, Reader& tree, size_t& bytes_read) {
  const Result answer = evaluate(tree, range.read);
  const RangeCondition found = RangeCondition::on({}, answer);
  if (found.hash_high != range.hash_high || found.hash_low != range.hash_low) return false;
  bytes_read += encoded(answer).size();
  if (bytes_read > kMaxConditionBytes) {
    throw Error(Status::limit,
                fmt::format("the conditions of an atomic group read at most {} bytes", kMaxConditionBytes));
  }
  return true;
}

void check_limit(size_t size, const char* unit, size_t limit) {
  if (size > limit)
    throw Error(Status::limit, fmt::format("the atomic group has {} {}; the limit is {}", size, unit, limit));
}

}  // namespace

RangeCondition RangeCondition::on(Read read, const Result& answer) {
  const std::string bytes = encoded(answer);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {std::move(read), hash.high64, hash.low64};
}

void check_by_old_rules(const Command& command) {
  if (std::holds_alternative<RenewView>(command)) return check(UnknownCommand{});
  const auto* group = std::get_if<Atomic>(&command);
  if (group == nullptr) return check(command);
  check_limit(group->conditions.size() + group->updates.size(), "steps", kMaxAtomicSteps);
  size_t bytes = 0;
  size_t nodes = 0;
  for (const Condition& condition : group->conditions) {
    if (condition.test == Test::same_answer) {
      const RangeCondition range = range_in(condition);
      const auto* page = std::get_if<Page>(&range.read);
      nodes += page == nullptr ? 1 : page->limit;
    } else {
      check_node(condition.key.bytes);
    }
    check_value(condition.value);
    bytes += condition.key.bytes.size() + condition.value.size();
  }
  for (const Update& update : group->updates) {
    check(update);
    bytes += bytes_of(update);
  }
  check_limit(nodes, "nodes in its range conditions", kMaxConditionNodes);
  check_limit(bytes, "bytes of keys and values", kMaxAtomicBytes);
}

std::optional<Result> test_by_old_rules(const std::vector<Condition>& conditions, Reader& tree,
                                        const Advice& advice, const Options& options, uint32_t format) {
  const auto from = [format](uint32_t first, size_t most) { return format >= first ? most : SIZE_MAX; };
  const size_t most = options.max_atomic_output;
  MeteredReader metered(
      tree,
      {.got = from(kFormat4, most),
       .passed = from(kFormat5, most),
       .before_retry = advice.is_deposit ? from(kFormat5, options.max_read_by_deposit) : SIZE_MAX},
      "an atomic group's conditions");
  size_t answer_bytes = 0;
  const auto is_true = [&](const Condition& condition) {
    return condition.test == Test::same_answer ? gives_same_answer(range_in(condition), metered, answer_bytes)
                                               : holds(condition, metered);
  };
  for (size_t position = 0; position < conditions.size(); ++position) {
    const Finding finding = position < advice.findings.size() ? advice.findings[position] : Finding::unknown;
    if (finding == Finding::too_much) {
      return Result::failure(
          Status::limit,
          fmt::format("an atomic group's conditions read at most {} bytes of values, and {} of answers", most,
                      kMaxConditionBytes));
    }
    if (finding == Finding::unknown ? !is_true(conditions[position]) : finding != Finding::holds)
      return failed_condition(position);
  }
  return std::nullopt;
}

}  // namespace larch::state
