#include "tree/range_condition.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace larch {
namespace {

// The hash is logged, so it names its fields and stays the same if Result gains one.
std::string bytes_of(const Result& answer) {
  std::string bytes;
  codec::Encoder encoder(bytes);
  encoder.put(answer.value);
  encoder.put(answer.number);
  encoder.put(answer.flag);
  encoder.put(answer.key.bytes);
  encoder.put(answer.nodes.packed);
  return bytes;
}

XXH128_hash_t hash_of(std::string_view bytes) { return XXH3_128bits(bytes.data(), bytes.size()); }

}  // namespace

Condition same_answer(Read read, const Result& answer) {
  if (auto* page = std::get_if<Page>(&read)) {
    // The least limit that gives this answer, so that a short page counts for little.
    page->limit = answer.flag ? 0 : 1;
    for (auto node = answer.nodes.begin(); node != Nodes::end(); ++node) ++page->limit;
  }
  const XXH128_hash_t hash = hash_of(bytes_of(answer));
  return {.test = Test::same_answer,
          .value = codec::encode(RangeCondition{std::move(read), hash.high64, hash.low64})};
}

RangeCondition RangeCondition::of(const Condition& condition) {
  RangeCondition range;
  try {
    range = codec::decode<RangeCondition>(condition.value);
  } catch (const codec::Malformed&) {
    throw Error(Status::invalid, "a range condition is malformed");
  }
  check(range.read);
  if (std::holds_alternative<Claim>(range.read))
    throw Error(Status::invalid, "a range condition is malformed");
  if (const auto* page = std::get_if<Page>(&range.read); page != nullptr && page->view) {
    throw Error(Status::invalid, "a condition can't be about a view");
  }
  return range;
}

size_t RangeCondition::nodes() const {
  const auto* page = std::get_if<Page>(&read);
  return page == nullptr ? 1 : page->limit;
}

bool RangeCondition::holds(Reader& tree, size_t& bytes_read) const {
  const std::string bytes = bytes_of(evaluate(tree, read));
  const XXH128_hash_t hash = hash_of(bytes);
  if (hash.high64 != hash_high || hash.low64 != hash_low) return false;
  bytes_read += bytes.size();
  if (bytes_read > kMaxConditionBytes) {
    throw Error(Status::limit,
                fmt::format("the conditions of an atomic group read at most {} bytes", kMaxConditionBytes));
  }
  return true;
}

}  // namespace larch
