#include "server/transactions/uncommitted_values.h"

namespace larch::server {
namespace {

constexpr size_t kMostValues = 1024;
constexpr size_t kLongestValue = 4 << 10;
constexpr size_t kMostWritesSearched = 256;
constexpr Duration kDistrust = 250ms;  // Several commits, even on a long link.

bool is_likely_to_apply(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return std::holds_alternative<Update>(command);
  return commit->conditions.empty() && commit->reads.empty() && locks_in(command) == 0;
}

}  // namespace

void UncommittedValues::on_logged(InputNumber input, const wire::Request& request) {
  const Command& command = request.command;
  if (const auto* commit = std::get_if<Commit>(&command); commit != nullptr && !commit->guesses.empty())
    guessers_[request.session.id] = input;
  if (!is_likely_to_apply(command) || values_.size() + updates_of(command).size() > kMostValues) return;
  for (const Update& update : updates_of(command)) {
    if (const auto* set = std::get_if<Set>(&update); set != nullptr && set->value.size() <= kLongestValue) {
      values_[set->key.bytes] = {input, set->value};
    } else if (const Span span = span_of(update); !span.empty()) {
      values_.erase(values_.lower_bound(span.begin), values_.lower_bound(span.end));
    }
  }
}

void UncommittedValues::on_conflict(Instant now, const wire::Reply& reply) {
  if (guessers_.contains(reply.session)) trusted_from_ = now + kDistrust;
}

void UncommittedValues::forget_applied() {
  std::erase_if(guessers_, [this](const auto& each) { return proposer_.has_applied(each.second); });
  std::erase_if(values_, [this](const auto& each) { return proposer_.has_applied(each.second.input); });
}

std::optional<Result> UncommittedValues::answer(Instant now, const Read& read) const {
  const auto* get = std::get_if<Get>(&read);
  const auto found = get != nullptr && now >= trusted_from_ ? values_.find(get->key.bytes) : values_.end();
  size_t steps = kMostWritesSearched;
  if (found == values_.end() || proposer_.has_applied(found->second.input) ||
      history_.may_have_written(Span::node(get->key), found->second.input, steps))
    return std::nullopt;
  return Result{.value = found->second.bytes};
}

}  // namespace larch::server
