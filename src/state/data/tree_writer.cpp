#include "state/data/tree_writer.h"

#include <fmt/core.h>

#include <utility>

#include "tree/range_condition.h"

namespace larch::state {
namespace {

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

// An update that leaves its value as long as it was meets the limit on output first.
MeteredReader TreeWriter::meter_updates(Reader& base, const Advice& advice) const {
  const size_t most =
      ledger_.format() >= kFormat5 ? 2 * (options_.max_atomic_output + advice.more_output) : SIZE_MAX;
  return {base, {most, most}, "an atomic group's updates"};
}

Result TreeWriter::stage(Atomic&& atomic, Reader& tree, const Advice& advice, Overlay& staged) const {
  const auto from = [this](uint32_t format, size_t most) {
    return ledger_.format() >= format ? most : SIZE_MAX;
  };
  const size_t most = options_.max_atomic_output;
  MeteredReader metered(tree, {from(kFormat4, most), from(kFormat5, most)}, "an atomic group's conditions",
                        advice.is_deposit ? from(kFormat5, options_.max_read_by_deposit) : SIZE_MAX);
  size_t answer_bytes = 0;
  for (size_t position = 0; position < atomic.conditions.size(); ++position) {
    const Finding finding = position < advice.findings.size() ? advice.findings[position] : Finding::unknown;
    if (finding == Finding::too_much) {
      return Result::failure(
          Status::limit,
          fmt::format("an atomic group's conditions read at most {} bytes of values, and {} of answers", most,
                      kMaxConditionBytes));
    }
    if (finding == Finding::unknown ? holds(atomic.conditions[position], metered, answer_bytes)
                                    : finding == Finding::holds)
      continue;
    return {Status::condition_failed, fmt::format("condition {} does not hold", position), position};
  }
  Result result;
  for (Update& update : atomic.updates) {
    const std::string counter = std::holds_alternative<Increment>(update) ? key_of(update).bytes : "";
    if (const auto sum = apply_to(staged, std::move(update), sums())) result.nodes.add({counter, true, *sum});
    if (staged.bytes() > most + advice.more_output) {
      return Result::failure(
          Status::limit, fmt::format("an atomic group writes at most {} bytes", most + advice.more_output));
    }
  }
  return result;
}

Result TreeWriter::rehearse(Atomic atomic, Reader& tree) const {
  MeteredReader metered = meter_updates(tree, {});
  Overlay staged(metered);
  return stage(std::move(atomic), tree, {.is_deposit = true}, staged);
}

Result TreeWriter::apply(Atomic&& atomic, Reader& tree, const Advice& advice, std::span<const Span> spared) {
  MeteredReader metered = meter_updates(pending_, advice);
  // Apart at first, since a later update may yet pass a limit.
  Overlay staged(metered);
  Result result = stage(std::move(atomic), tree, advice, staged);
  if (!result.ok()) return result;
  Changes changes = staged.take();
  for (Span& span : changes.cleared) {
    for (const Span& kept : spared) {
      if (span.empty() || !kept.overlaps(span)) continue;
      if (span.begin < kept.begin) pending_.clear({span.begin, kept.begin});
      span.begin = kept.end;
    }
    if (!span.empty()) pending_.clear(std::move(span));
  }
  for (auto& [key, value] : changes.nodes) put(key, std::move(value));
  return result;
}

void TreeWriter::put(std::string key, std::optional<std::string> value) {
  extents_.note(key);
  pending_.put(std::move(key), std::move(value));
}

}  // namespace larch::state
