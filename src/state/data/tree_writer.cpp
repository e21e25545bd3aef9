#include "state/data/tree_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <utility>

#include "state/frozen/conditions.h"

namespace larch::state {
namespace {

// Returns the sum, if it is an Increment.
std::optional<std::string> apply_to(Overlay& overlay, Update&& update, Sums sums, Recorder* recorder) {
  const auto record = [&](feed::Cause cause, std::string_view value = {}) {
    if (recorder != nullptr) recorder->add(cause, key_of(update).bytes, value);
  };
  if (auto* set = std::get_if<Set>(&update)) {
    record(feed::Cause::set, set->value);
    overlay.put(std::move(set->key.bytes), std::move(set->value));
    return std::nullopt;
  }
  if (std::holds_alternative<Kill>(update)) {
    record(feed::Cause::kill);
    overlay.clear(span_of(update));
    return std::nullopt;
  }
  const std::string& key = key_of(update).bytes;
  auto value = updated_value(update, needs_old_value(update) ? overlay.get(key) : std::nullopt, sums);
  auto sum = std::holds_alternative<Increment>(update) ? value : std::nullopt;
  if (value) record(sum ? feed::Cause::increment : feed::Cause::edit, *value);
  if (removes(update)) record(feed::Cause::zkill);
  overlay.put(key, std::move(value));
  return sum;
}

}  // namespace

Sums TreeWriter::sums() const { return ledger_.format() >= kFormat4 ? Sums::drop_fractions : Sums::exact; }

Result TreeWriter::apply(Update&& update) {
  extents_.note(key_of(update).bytes);
  const auto* set = std::get_if<Set>(&update);  // Which can't fail.
  if (set != nullptr) writes_.add_result(set->key.bytes, set->value);
  const Span span = set != nullptr ? Span{} : span_of(update);
  const bool is_removal = removes(update);
  Result result{Status::ok, apply_to(pending_, std::move(update), sums(), &recorder_)};
  if (is_removal) {
    writes_.add_removal(span);
  } else if (set == nullptr) {
    const std::optional<std::string> value = pending_.get(span.begin);
    value ? writes_.add_result(span.begin, *value) : writes_.add(Writes::Kind::set, span);
  }
  return result;
}

// An update that leaves its value as long as it was meets the limit on output first.
MeteredReader TreeWriter::meter_updates(Reader& base, const Advice& advice) const {
  const size_t most =
      ledger_.format() >= kFormat5 ? 2 * (options_.max_atomic_output + advice.more_output) : SIZE_MAX;
  return {base, {.got = most, .passed = most}, "an atomic group's updates"};
}

std::optional<Result> TreeWriter::test(const std::vector<Condition>& conditions, Reader& tree,
                                       const Advice& advice) const {
  if (ledger_.format() < kFormat6)
    return test_by_old_rules(conditions, tree, advice, options_, ledger_.format());
  MeteredReader metered(tree,
                        {.in_all = options_.max_atomic_output,
                         .before_retry = advice.is_deposit ? options_.max_read_by_deposit : SIZE_MAX},
                        "an atomic group's conditions");
  for (size_t position = 0; position < conditions.size(); ++position) {
    if (!holds(conditions[position], metered)) return failed_condition(position);
  }
  return std::nullopt;
}

Result TreeWriter::stage(Atomic&& atomic, Reader& tree, const Advice& advice, Overlay& staged,
                         Recorder* recorder) const {
  if (std::optional<Result> failure = test(atomic.conditions, tree, advice)) return *std::move(failure);
  const size_t most = options_.max_atomic_output + advice.more_output;
  Result result;
  for (Update& update : atomic.updates) {
    const std::string counter = std::holds_alternative<Increment>(update) ? key_of(update).bytes : "";
    if (const auto sum = apply_to(staged, std::move(update), sums(), recorder))
      result.nodes.add({counter, true, *sum});
    if (staged.bytes() > most) {
      return Result::failure(Status::limit, fmt::format("an atomic group writes at most {} bytes", most));
    }
  }
  return result;
}

Result TreeWriter::rehearse(Atomic atomic, Reader& tree) const {
  MeteredReader metered = meter_updates(tree, {});
  Overlay staged(metered);
  return stage(std::move(atomic), tree, {.is_deposit = true}, staged, nullptr);
}

Result TreeWriter::apply(Atomic&& atomic, Reader& tree, const Advice& advice, std::span<const Span> spared) {
  MeteredReader metered = meter_updates(pending_, advice);
  // Apart at first, since a later update may yet pass a limit.
  Overlay staged(metered);
  absl::Cleanup on_failure = [this] { recorder_.drop_changes(); };
  Result result = stage(std::move(atomic), tree, advice, staged, &recorder_);
  if (!result.ok()) return result;
  std::move(on_failure).Cancel();
  Changes changes = staged.take();
  for (Span& span : changes.cleared) {
    writes_.add_removal(span);
    for (const Span& kept : spared) {
      if (span.empty() || !kept.overlaps(span)) continue;
      if (span.begin < kept.begin) pending_.clear({span.begin, kept.begin});
      span.begin = kept.end;
    }
    if (!span.empty()) pending_.clear(std::move(span));
  }
  for (auto& [key, value] : changes.nodes) {
    writes_.add_result(key, value);
    put(key, std::move(value));
  }
  return result;
}

void TreeWriter::put(std::string key, std::optional<std::string> value) {
  extents_.note(key);
  pending_.put(std::move(key), std::move(value));
}

}  // namespace larch::state
