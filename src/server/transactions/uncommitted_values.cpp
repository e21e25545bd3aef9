#include "server/transactions/uncommitted_values.h"

namespace larch::server {
namespace {

constexpr size_t kMostUpdates = 2048;
constexpr size_t kLongestUpdate = 4 << 10;

bool is_likely_to_apply(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return std::holds_alternative<Update>(command);
  return commit->conditions.empty() && commit->reads.empty() && commit->parts == 0;
}

}  // namespace

void UncommittedValues::on_logged(InputNumber input, const Submission& submission) {
  const wire::Request& request = *state::request_in(submission.input);
  const std::span<const Update> updates = updates_of(request.command);
  const auto turn = failures_at_turn_.extract(submission.session);
  if (size_ + std::max(updates.size(), submission.writes.size()) > kMostUpdates) return pass_over(input);

  Write& write = writes_.emplace_back(Write{input, submission.session, request.number});
  if (!is_likely_to_apply(request.command) || (turn && turn.mapped() != failures_)) {
    write.unknown = submission.writes;
  } else {
    for (const Update& update : updates) {
      if (needs_old_value(update) || bytes_of(update) > kLongestUpdate) {
        write.unknown.push_back(span_of(update));
      } else {
        write.updates.emplace_back(span_of(update), update);
      }
    }
  }
  size_ += write.unknown.size() + write.updates.size();
}

bool UncommittedValues::on_failed(const wire::Reply& reply) {
  const auto is_it = [&](const Write& write) {
    return write.session == reply.session && write.number == reply.number && !write.updates.empty();
  };
  if (std::ranges::none_of(writes_, is_it)) return false;
  ++failures_;
  pass_over(proposer_.last_added());
  return true;
}

void UncommittedValues::forget_applied() {
  for (; !writes_.empty() && proposer_.has_applied(writes_.front().input); writes_.pop_front())
    size_ -= writes_.front().unknown.size() + writes_.front().updates.size();
}

std::optional<std::vector<Update>> UncommittedValues::hand_on(SessionId session,
                                                              const std::vector<Span>& spans) {
  if (!proposer_.has_applied(last_passed_over_)) return std::nullopt;
  const auto is_asked = [&](const Span& span) { return overlaps_any(spans, span); };
  std::vector<Update> found;
  for (const Write& write : writes_) {
    if (std::ranges::any_of(write.unknown, is_asked)) return std::nullopt;
    for (const auto& [span, update] : write.updates) {
      if (is_asked(span)) found.push_back(update);
    }
  }
  failures_at_turn_[session] = failures_;
  return found;
}

}  // namespace larch::server
