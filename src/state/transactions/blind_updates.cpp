#include "state/transactions/blind_updates.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>

namespace larch::state {
namespace {

// Beyond so many steps' worth of spans, all count as outdated. One entry may have to erase their rows.
constexpr size_t kStepsOfSpans = 16;
// What an update costs beside its value's bytes. So a step has room for some thousands on one node.
constexpr size_t kBytesOfUpdate = 32;

size_t size_of(const std::optional<std::string>& value) { return value ? value->size() : 0; }

}  // namespace

void BlindUpdates::add(Update update) {
  Node& node = by_node_[key_of(update).bytes];
  node.updates.push_back(std::move(update));
  ++added_;
}

void BlindUpdates::forget(const Span& span) {
  by_node_.erase(by_node_.lower_bound(span.begin), by_node_.lower_bound(span.end));
}

void BlindUpdates::load_progress(const Rows& rows) {
  rows.for_each<RowKey, std::string>(Table::outdated_spans, [this](RowKey key, std::string begin) {
    if (key.hidden == hidden_) outdated_.emplace(std::move(key.end), std::move(begin));
  });
  progress_ = rows.find<Progress>(Table::blind_output, hidden_).value_or(Progress{});
}

size_t BlindUpdates::count_in(const std::vector<Span>& spans, size_t most) const {
  size_t count = 0;
  for (const Span& span : spans) {
    for (auto node = by_node_.lower_bound(span.begin); node != by_node_.end() && node->first < span.end;
         ++node) {
      if (++count == most) return count;
    }
  }
  return count;
}

bool BlindUpdates::outdate(const Span& written) {
  const auto first = by_node_.lower_bound(written.begin);
  if (!are_worked_ahead() || first == by_node_.end() || first->first >= written.end) return false;
  Span span{first->first, written.end};
  for (auto met = outdated_.upper_bound(span.begin); met != outdated_.end() && met->second < span.end;) {
    if (met->second <= span.begin && span.end <= met->first) return false;
    span = {std::min(span.begin, met->second), std::max(span.end, met->first)};
    ledger_.erase(Table::outdated_spans, RowKey{hidden_, met->first});
    met = outdated_.erase(met);
  }
  ledger_.insert(Table::outdated_spans, RowKey{hidden_, span.end}, span.begin);
  outdated_.emplace(std::move(span.end), std::move(span.begin));
  return true;
}

void BlindUpdates::join_if_scattered() {
  if (outdated_.size() >= kStepsOfSpans * options_.commit_step.nodes) outdate(Span::subtree({}));
}

// It goes round, or one busy node with very many updates could take every budget.
void BlindUpdates::work_out(Reader& tree, Budget budget, std::string_view end) {
  Budget used;
  for (size_t spans = outdated_.size(); spans > 0; --spans) {
    auto span = outdated_.upper_bound(progress_.position);
    if (span == outdated_.end()) span = outdated_.begin();
    const RowKey row{hidden_, span->first};
    auto node = by_node_.lower_bound(span->second);
    const auto is_left = [&] { return node != by_node_.end() && node->first < row.end; };
    const absl::Cleanup save = [&] {
      ledger_.put(Table::blind_output, hidden_, progress_);
      if (is_left()) return ledger_.put(Table::outdated_spans, row, span->second = node->first);
      ledger_.erase(Table::outdated_spans, row);
      outdated_.erase(span);
    };
    for (; is_left() && node->first < end; ++node, ++used.nodes) {
      progress_.position = node->first;
      if (used.nodes >= budget.nodes || used.bytes >= budget.bytes) return;
      used.bytes += work_out(tree, *node);
    }
    progress_.position = row.end;
  }
}

void BlindUpdates::check_output(size_t bytes) const {
  const size_t most = options_.max_atomic_output + kMoreOutputInParts;
  if (bytes > most) throw Error(Status::limit, fmt::format("a transaction writes at most {} bytes", most));
}

size_t BlindUpdates::apply(Node& node, std::optional<std::string>& value) const {
  Nodes sums;
  size_t work = size_of(value);
  for (const Update& update : node.updates) {
    value = updated_value(update, value);
    check_output(work += kBytesOfUpdate + size_of(value));
    if (std::holds_alternative<Increment>(update)) sums.add({{}, true, value.value()});
  }
  node.sums = std::move(sums);
  return work;
}

Nodes BlindUpdates::sums(Reader& tree) {
  Nodes all;
  for (auto& [key, node] : by_node_) {
    if (!node.sums) {
      // It isn't outdated, so it still has the value that it was worked out from.
      std::optional<std::string> value = tree.get(key);
      apply(node, value);
    }
    all.packed += node.sums.value().packed;
  }
  if (all.packed.size() > kMaxBytesOfSums)
    throw Error(Status::limit, fmt::format("a transaction's sums take at most {} bytes", kMaxBytesOfSums));
  return all;
}

size_t BlindUpdates::work_out(Reader& tree, ByNode::value_type& node) {
  std::optional<std::string> value = tree.get(node.first);
  const size_t work = apply(node.second, value);
  std::string key = hidden_.bytes + node.first;
  const size_t output =
      progress_.output - std::min(progress_.output, size_of(pending_.get(key))) + size_of(value);
  check_output(output);
  progress_.output = output;
  pending_.put(std::move(key), std::move(value));
  return work;
}

std::vector<Key> BlindUpdates::first_outdated(size_t most) const {
  std::vector<Key> keys;
  auto span = outdated_.upper_bound(progress_.position);
  for (size_t spans = outdated_.size(); spans > 0; --spans, ++span) {
    if (span == outdated_.end()) span = outdated_.begin();
    const auto& [end, begin] = *span;
    for (auto node = by_node_.lower_bound(begin); node != by_node_.end() && node->first < end; ++node) {
      if (keys.size() == most) return keys;
      keys.push_back({node->first});
    }
  }
  return keys;
}

void BlindUpdates::erase_progress() {
  if (!are_worked_ahead()) return;
  for (const auto& [end, begin] : outdated_) ledger_.erase(Table::outdated_spans, RowKey{hidden_, end});
  ledger_.erase(Table::blind_output, hidden_);
}

}  // namespace larch::state
