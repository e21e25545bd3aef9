#include "server/transactions/uncommitted_values.h"

#include <algorithm>

#include "base/check.h"
#include "tree/spans.h"

namespace larch::server {
namespace {

constexpr size_t kMostUpdates = 2048;  // That are looked at for one turn.
constexpr size_t kLongestUpdate = 4 << 10;
constexpr size_t kMostFailures = 32;

bool is_likely_to_apply(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return std::holds_alternative<Update>(command);
  return commit->conditions.empty() && commit->reads.empty() && commit->parts == 0;
}

// These take spans that are apart.
bool share_a_key(const std::vector<Span>& some, const std::vector<Span>& others) {
  return std::ranges::any_of(some, [&](const Span& span) { return overlaps_any(others, span); });
}

bool writes_within(const Update& update, const std::vector<Span>& spans) {
  if (std::holds_alternative<Kill>(update)) return overlaps_any(spans, span_of(update));
  const std::string& key = key_of(update).bytes;
  const auto first = std::ranges::upper_bound(spans, key, {}, &Span::end);
  return first != spans.end() && first->begin <= key;
}

}  // namespace

void UncommittedValues::on_logged(InputNumber number, state::Input&& input) {
  LARCH_CHECK(writes_.empty() || writes_.back().number < number);
  Write& write = writes_.emplace_back(Write{number, std::move(input)});
  const auto turn = turns_.extract(write.request().session.id);
  write.is_likely = is_likely_to_apply(write.request().command) && !(turn && was_misled(turn.mapped()));
}

bool UncommittedValues::was_misled(const Turn& turn) const {
  return last_forgotten_failure_ >= turn.began || std::ranges::any_of(failures_, [&](const Failure& failure) {
           return failure.logged >= turn.began && share_a_key(turn.spans, failure.spans);
         });
}

std::vector<Span> UncommittedValues::on_failed(const wire::Reply& reply) {
  const auto applied = std::ranges::upper_bound(writes_, proposer_.last_applied(), {}, &Write::number);
  const auto failed = std::find_if(writes_.begin(), applied, [&](const Write& write) {
    return write.request().session.id == reply.session && write.request().number == reply.number;
  });
  if (failed == applied) return {};
  std::vector<Span> spans = spans_written(failed->request().command);
  if (failed->is_likely) failures_.push_back({spans, proposer_.last_added()});
  if (failures_.size() > kMostFailures) {
    pass_over(std::max(last_passed_over_, last_forgotten_failure_ = failures_.front().logged));
    failures_.pop_front();
  }
  return spans;
}

void UncommittedValues::forget_applied() {
  while (!writes_.empty() && proposer_.has_applied(writes_.front().number)) writes_.pop_front();
}

std::optional<std::vector<Update>> UncommittedValues::hand_on(SessionId session, std::vector<Span> spans) {
  LARCH_CHECK(are_apart(spans));
  const auto is_in_doubt = [&](const Failure& failure) {
    return !proposer_.has_applied(failure.logged) && share_a_key(spans, failure.spans);
  };
  if (!proposer_.has_applied(last_passed_over_) || std::ranges::any_of(failures_, is_in_doubt))
    return std::nullopt;
  const std::optional<std::vector<InputNumber>> inputs = history_.unapplied_writers_of(spans);
  if (!inputs) return std::nullopt;

  std::vector<Update> found;
  size_t looked_at = 0;
  for (const InputNumber input : *inputs) {
    const auto write = std::ranges::lower_bound(writes_, input, {}, &Write::number);
    if (write == writes_.end() || write->number != input) continue;  // A late copy, which writes nothing.
    const std::span<const Update> updates = updates_of(write->request().command);
    if (!write->is_likely || (looked_at += updates.size()) > kMostUpdates) return std::nullopt;
    for (const Update& update : updates) {
      if (!writes_within(update, spans)) continue;
      if (needs_old_value(update) || bytes_of(update) > kLongestUpdate) return std::nullopt;
      found.push_back(update);
    }
  }
  turns_[session] = {std::move(spans), proposer_.last_added()};
  return found;
}

}  // namespace larch::server
