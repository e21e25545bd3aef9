#include "client/session/labels.h"

#include <algorithm>

#include "base/check.h"
#include "wire/session_messages.h"

namespace larch::client {
namespace {

// A ping may be lost, and an older agent or format drops the label.
constexpr uint64_t kPingsPerReminder = 8;

}  // namespace

void Labels::set(std::string label, uint64_t last, uint64_t first_queued) {
  LARCH_CHECK(label.size() <= wire::kMaxLabelBytes);
  LARCH_CHECK(!has_changed_since(last + 1));
  if (label == of(last + 1)) return;
  pings_ = 0;
  if (has_changed_since(last)) changes_.pop_back();
  changes_.push_back({last, std::move(label)});
  while (changes_.size() > 1 && changes_[1].after < first_queued) changes_.pop_front();
}

const std::string& Labels::of(uint64_t call) const {
  static const std::string& none = *new std::string;  // Sessions may outlive static objects.
  const auto later = std::ranges::lower_bound(changes_, call, {}, &Change::after);
  return later == changes_.begin() ? none : std::prev(later)->label;
}

std::optional<std::string> Labels::take_for_request(uint64_t call) {
  if (call == 0 || told_ == of(call)) return std::nullopt;
  return told_ = of(call);
}

std::optional<std::string> Labels::take_for_ping() {
  if (changes_.empty() || pings_++ % kPingsPerReminder != 0) return std::nullopt;
  if (told_ != changes_.back().label) told_.reset();
  return changes_.back().label;
}

}  // namespace larch::client
