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
  std::vector<Update>& of_node = by_node_[key_of(update).bytes];
  of_node.push_back(std::move(update));
  ++added_;
}

void BlindUpdates::forget(const Span& span) {
  by_node_.erase(by_node_.lower_bound(span.begin), by_node_.lower_bound(span.end));
}

void BlindUpdates::load_progress(const Rows& rows) {
  rows.for_each<RowKey, std::string>(Table::outdated_spans, [this](RowKey key, std::string begin) {
    if (key.hidden == hidden_) outdated_.emplace(std::move(key.end), std::move(begin));
  });
  output_ = rows.find<size_t>(Table::blind_output, hidden_).value_or(0);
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

void BlindUpdates::outdate(const Span& written) {
  const auto first = by_node_.lower_bound(written.begin);
  if (!are_worked_ahead() || first == by_node_.end() || first->first >= written.end) return;
  Span span{first->first, written.end};
  if (outdated_.size() >= kStepsOfSpans * options_.commit_step.nodes) span = Span::subtree({});
  for (auto met = outdated_.upper_bound(span.begin); met != outdated_.end() && met->second < span.end;) {
    if (met->second <= span.begin && span.end <= met->first) return;
    span = {std::min(span.begin, met->second), std::max(span.end, met->first)};
    ledger_.erase(Table::outdated_spans, RowKey{hidden_, met->first});
    met = outdated_.erase(met);
  }
  ledger_.insert(Table::outdated_spans, RowKey{hidden_, span.end}, span.begin);
  outdated_.emplace(std::move(span.end), std::move(span.begin));
}

void BlindUpdates::work_out(Reader& tree, Budget budget, std::string_view end) {
  Budget used;
  for (; !outdated_.empty(); outdated_.erase(outdated_.begin())) {
    const RowKey row{hidden_, outdated_.begin()->first};
    auto node = by_node_.lower_bound(outdated_.begin()->second);
    const auto is_left = [&] { return node != by_node_.end() && node->first < row.end; };
    const absl::Cleanup save = [&] {
      ledger_.put(Table::blind_output, hidden_, output_);
      if (!is_left()) return ledger_.erase(Table::outdated_spans, row);
      outdated_.begin()->second = node->first;
      ledger_.put(Table::outdated_spans, row, node->first);
    };
    for (; is_left(); ++node, ++used.nodes) {
      if (used.nodes >= budget.nodes || used.bytes >= budget.bytes || node->first >= end) return;
      used.bytes += work_out(tree, *node);
    }
  }
}

size_t BlindUpdates::work_out(Reader& tree, const ByNode::value_type& node) {
  const size_t most = options_.max_atomic_output + kMoreOutputInParts;
  const auto check_output = [most](size_t bytes) {
    if (bytes > most) throw Error(Status::limit, fmt::format("a transaction writes at most {} bytes", most));
  };
  std::optional<std::string> value = tree.get(node.first);
  size_t work = size_of(value);
  for (const Update& update : node.second) {
    value = updated_value(update, value);
    check_output(work += kBytesOfUpdate + size_of(value));
  }
  std::string key = hidden_.bytes + node.first;
  const size_t output = output_ - std::min(output_, size_of(pending_.get(key))) + size_of(value);
  check_output(output);
  output_ = output;
  pending_.put(std::move(key), std::move(value));
  return work;
}

std::vector<Key> BlindUpdates::first_outdated(size_t most) const {
  std::vector<Key> keys;
  for (const auto& [end, begin] : outdated_) {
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
