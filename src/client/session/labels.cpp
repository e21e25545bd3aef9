#include "client/session/labels.h"

#include "base/check.h"
#include "wire/session_messages.h"

namespace larch::client {
namespace {

// A ping may be lost, and an older agent or format drops the label.
constexpr uint64_t kPingsPerReminder = 8;

}  // namespace

void Labels::set(std::string label, uint64_t last, uint64_t first_queued) {
  LARCH_CHECK(label.size() <= wire::kMaxLabelBytes);
  LARCH_CHECK(unsent_.empty() || unsent_.back().after <= last);
  if (label == current_) return;
  current_ = label;
  pings_ = 0;
  if (has_changed_since(last)) unsent_.pop_back();
  unsent_.push_back({last, std::move(label)});
  while (unsent_.size() > 1 && unsent_[1].after < first_queued) unsent_.pop_front();
}

std::optional<std::string> Labels::take_for_request(uint64_t call) {
  std::optional<std::string> label;
  for (; !unsent_.empty() && unsent_.front().after < call; unsent_.pop_front()) {
    label = std::move(unsent_.front().label);
    LARCH_CHECK(unsent_.size() > 1 || label == current_);
  }
  return label;
}

std::optional<std::string> Labels::take_for_ping() {
  return pings_ && (*pings_)++ % kPingsPerReminder == 0 ? std::optional(current_) : std::nullopt;
}

}  // namespace larch::client
