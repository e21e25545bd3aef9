#include "server/leader/reply_budget.h"

#include "base/check.h"
#include "state/transactions/blind_updates.h"
#include "tree/number.h"

namespace larch::server {
namespace {

// A sum's sign, point, zeros and digits, and the lengths and flag around it.
constexpr size_t kMostSumBytes = 2 - Number::kMinMagnitude + Number::kMaxDigits + 4;
// So that others' hoards don't stop a session from making modest groups, one or a few at a time.
constexpr size_t kAllowance = 4 << 10;

size_t most_bytes_of_sums(const Command& command) {
  if (std::holds_alternative<Update>(command)) return 0;
  if (std::holds_alternative<ListJobs>(command)) return 2 * ListJobs::kPageBytes;
  if (const auto* commit = std::get_if<Commit>(&command); commit != nullptr && commit->parts > 0)
    return state::kMaxBytesOfSums;
  size_t bytes = 0;
  for (const Update& update : updates_of(command)) {
    if (std::holds_alternative<Increment>(update)) bytes += key_of(update).bytes.size() + kMostSumBytes;
  }
  return bytes;
}

}  // namespace

void ReplyBudget::update(const state::Outcome& outcome) {
  for (const state::LargeReplies& now : outcome.large_replies) {
    if (const auto kept = kept_.extract(now.session)) {
      const state::LargeReplies& before = kept.mapped();
      LARCH_CHECK(before.bytes <= bytes_of(before.client) && bytes_of(before.client) <= bytes_);
      bytes_ -= before.bytes;
      if ((bytes_of_client_[before.client] -= before.bytes) == 0) bytes_of_client_.erase(before.client);
    }
    if (now.bytes == 0) continue;
    kept_[now.session] = now;
    bytes_ += now.bytes;
    bytes_of_client_[now.client] += now.bytes;
  }
}

size_t ReplyBudget::bytes_of(state::ClientHash client) const {
  const auto found = bytes_of_client_.find(client);
  return found == bytes_of_client_.end() ? 0 : found->second;
}

bool ReplyBudget::has_room_for(const wire::Request& request, state::ClientHash client,
                               const Options& options) const {
  if (bytes_ + bytes_of(client) < options.max_reply_bytes) return true;
  const size_t bytes = most_bytes_of_sums(request.command);
  const uint64_t unconfirmed = request.number > request.confirmed ? request.number - request.confirmed : 1;
  if (bytes <= wire::kLargeReplyBytes || bytes <= kAllowance / unconfirmed) return true;
  // A repeat adds nothing, and its client can confirm nothing until it has the reply.
  const auto kept = kept_.find(request.session.id);
  return kept != kept_.end() && request.number <= kept->second.newest;
}

}  // namespace larch::server
