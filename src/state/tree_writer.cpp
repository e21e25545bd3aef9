#include "state/tree_writer.h"

#include <fmt/core.h>

#include <utility>

#include "state/entry.h"
#include "tree/range_condition.h"

namespace larch::state {
namespace {

// Fails the group once its gets have read too much, since a short request can name a long value many times.
class MeteredReader final : public Reader {
 public:
  MeteredReader(Reader& base, size_t most_bytes) : base_(base), most_bytes_(most_bytes) {}

  std::optional<std::string> get(std::string_view key) override {
    std::optional<std::string> value = base_.get(key);
    if (value && (bytes_read_ += value->size()) > most_bytes_)
      throw Error(Status::limit,
                  fmt::format("an atomic group's conditions read at most {} bytes", most_bytes_));
    return value;
  }
  std::unique_ptr<Cursor> cursor(Span span) override { return base_.cursor(std::move(span)); }

 private:
  Reader& base_;
  const size_t most_bytes_;
  size_t bytes_read_ = 0;
};

bool holds(const Condition& condition, Reader& tree, size_t& bytes_read) {
  const std::string& key = condition.key.bytes;
  switch (condition.test) {
    case Test::equals:
      return tree.get(key) == condition.value;
    case Test::has_value:
      return tree.get(key).has_value();
    case Test::no_value:
      return !tree.get(key).has_value();
    case Test::exists:
      return tree.cursor(Span::subtree(condition.key))->seek(key);
    case Test::absent:
      return !tree.cursor(Span::subtree(condition.key))->seek(key);
    case Test::same_answer:
      return RangeCondition::of(condition).holds(tree, bytes_read);
  }
  return false;
}

// Returns the sum, if it is an Increment.
std::optional<std::string> apply_to(Overlay& overlay, Update&& update, Sums sums) {
  if (auto* set = std::get_if<Set>(&update)) {
    overlay.put(std::move(set->key.bytes), std::move(set->value));
    return std::nullopt;
  }
  if (std::holds_alternative<Kill>(update)) {
    overlay.clear(span_of(update));
    return std::nullopt;
  }
  const std::string& key = key_of(update).bytes;
  auto value = updated_value(update, needs_old_value(update) ? overlay.get(key) : std::nullopt, sums);
  auto sum = std::holds_alternative<Increment>(update) ? value : std::nullopt;
  overlay.put(key, std::move(value));
  return sum;
}

}  // namespace

Sums TreeWriter::sums() const { return ledger_.format() >= kFormat4 ? Sums::drop_fractions : Sums::exact; }

Result TreeWriter::apply(Update&& update) {
  extents_.note(key_of(update).bytes);
  return {Status::ok, apply_to(pending_, std::move(update), sums())};
}

Result TreeWriter::stage(Atomic&& atomic, Reader& tree, Overlay& staged) const {
  MeteredReader metered(tree, ledger_.format() >= kFormat4 ? options_.max_atomic_output : SIZE_MAX);
  size_t bytes_read = 0;
  for (size_t position = 0; position < atomic.conditions.size(); ++position) {
    if (holds(atomic.conditions[position], metered, bytes_read)) continue;
    return {Status::condition_failed, fmt::format("condition {} does not hold", position), position};
  }
  Result result;
  for (Update& update : atomic.updates) {
    const std::string counter = std::holds_alternative<Increment>(update) ? key_of(update).bytes : "";
    if (const auto sum = apply_to(staged, std::move(update), sums())) result.nodes.add({counter, true, *sum});
    if (staged.bytes() > options_.max_atomic_output) {
      return Result::failure(
          Status::limit, fmt::format("an atomic group writes at most {} bytes", options_.max_atomic_output));
    }
  }
  return result;
}

Result TreeWriter::rehearse(Atomic atomic, Reader& tree) const {
  Overlay staged(tree);
  return stage(std::move(atomic), tree, staged);
}

Result TreeWriter::apply(Atomic&& atomic, Reader& tree) {
  // Apart at first, since a later update may yet pass a limit.
  Overlay staged(static_cast<Reader&>(pending_));
  Result result = stage(std::move(atomic), tree, staged);
  if (!result.ok()) return result;
  Changes changes = staged.take();
  for (Span& span : changes.cleared) pending_.clear(std::move(span));
  for (auto& [key, value] : changes.nodes) put(key, std::move(value));
  return result;
}

void TreeWriter::put(std::string key, std::optional<std::string> value) {
  extents_.note(key);
  pending_.put(std::move(key), std::move(value));
}

}  // namespace larch::state
