#include "server/transactions/tipster.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "server/coherence/write_history.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

constexpr size_t kMostWatchedBytes = 16 << 20;
constexpr size_t kMostTippedUpdates = 1024;  // Of a request.
constexpr size_t kMostBytesInMessage = 16 << 10;
// 10,000 messages a second, of which 1,000 may be saved up.
constexpr Duration kAllowancePerMessage = 100us;
constexpr Duration kMostAllowance = 100ms;
constexpr size_t kMostUnsent = 256;
constexpr double kMostStrain = 0.5;

size_t weight_of(const Span& span) { return 256 + 2 * (span.begin.size() + span.end.size()); }

}  // namespace

bool Tipster::is_affordable() const {
  return options_.packet_budget == 0 && attachments_.strain() < kMostStrain;
}

void Tipster::on_watch(AttachmentId agent, const wire::Watch& watch) {
  if (!is_affordable() || !attachments_.attached(agent) || attachments_.relayed(agent) ||
      watch.spans.size() > wire::Watch::kMostSpans)
    return;
  for (const Span& span : watch.spans) {
    if (span.empty() || !span.is_sound() || !is_readable(attachments_.rights(agent), span)) continue;
    std::vector<Serial> replaced;
    index_.for_overlapping(span, [&](const Span& /*span*/, Serial serial) {
      if (watches_.at(serial).agent == agent) replaced.push_back(serial);
    });
    for (const Serial serial : replaced) end(serial);
    index_.insert(span, ++last_serial_);
    watches_.emplace(last_serial_, Watch{agent, span});
    for (bytes_ += weight_of(span); bytes_ > kMostWatchedBytes;) end(watches_.begin()->first);
  }
}

void Tipster::on_logged(Instant now, InputNumber input, const Submission& submission) {
  if (watches_.empty() || submission.writes.empty() || !is_affordable()) return;
  const std::span<const Update> updates = updates_of(state::request_in(submission.input)->command);
  // Where others queue to write the same node, any guess would lose to them.
  const auto has_queue = [this](const Update& update) { return history_.is_reserved(key_of(update).bytes); };
  if (updates.size() > kMostTippedUpdates || std::ranges::any_of(updates, has_queue)) return;

  struct Draft {
    std::vector<const Update*> updates;
    size_t bytes = 0;
  };
  std::map<AttachmentId, Draft> drafts;
  std::set<Serial> met;
  for (const Update& update : updates) {
    const Span written = span_of(update);
    if (written.empty()) continue;
    index_.for_overlapping(written, [&](const Span& /*span*/, Serial serial) {
      met.insert(serial);
      Draft& draft = drafts[watches_.at(serial).agent];
      if ((draft.updates.empty() || draft.updates.back() != &update) &&
          (draft.bytes += bytes_of(update)) <= kMostBytesInMessage)
        draft.updates.push_back(&update);
    });
  }
  for (const Serial serial : met) {
    if (--watches_.at(serial).requests_left == 0) end(serial);
  }
  Unapplied request{input, submission.session, state::request_in(submission.input)->number};
  for (const auto& [agent, draft] : drafts) {
    if (agent == submission.input.attachment || draft.updates.empty() || !may_send(now, agent)) continue;
    wire::Tips& tips = request.tips[agent];
    ++unsent_;
    for (const Update* update : draft.updates) tips.updates.push_back(*update);
  }
  if (!request.tips.empty()) unapplied_.push_back(std::move(request));
}

void Tipster::on_reply(const wire::Reply& reply) {
  if (unapplied_.empty() || !reply.result.ok() || reply.repeat) return;
  for (Unapplied& request : unapplied_) {
    if (request.session != reply.session || request.number != reply.number) continue;
    for (auto& [agent, tips] : request.tips)
      attachments_.send(agent, wire::Tips{std::move(tips.updates), reply.logged});
    return;
  }
}

void Tipster::on_applied(InputNumber input) {
  for (; !unapplied_.empty() && unapplied_.front().input <= input; unapplied_.pop_front())
    unsent_ -= unapplied_.front().tips.size();
  LARCH_CHECK(!unapplied_.empty() || unsent_ == 0);
}

bool Tipster::may_send(Instant now, AttachmentId agent) {
  if (unsent_ == kMostUnsent || spent_until_ > now + kMostAllowance || !attachments_.attached(agent) ||
      attachments_.is_congested(agent))
    return false;
  spent_until_ = std::max(spent_until_, now) + kAllowancePerMessage;
  return true;
}

void Tipster::end(Serial serial) {
  const Span span = std::move(watches_.extract(serial).mapped().span);
  index_.erase(span, serial);
  bytes_ -= weight_of(span);
  LARCH_CHECK(!watches_.empty() || (bytes_ == 0 && index_.empty()));
}

}  // namespace larch::server
