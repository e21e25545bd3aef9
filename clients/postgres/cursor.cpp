#include "cursor.h"

namespace larch_fdw {
namespace {

// A round trip costs about as much as this many nodes, even on one machine.
constexpr uint32_t kSmallestPage = 256;
constexpr uint32_t kPageGrowth = 4;

std::optional<larch::Number> number_below(const larch::Number& number) {
  if (number.digits() == 0) return larch::Number::make(true, 1, larch::Number::kMinMagnitude);
  uint64_t digits = number.digits();
  for (int count = number.digit_count(); count < larch::Number::kMaxDigits; ++count) digits *= 10;
  return larch::Number::make(number.negative(), number.negative() ? digits + 1 : digits - 1,
                             number.magnitude() - larch::Number::kMaxDigits);
}

// A page starts after a well-formed key, and no key is the last before another. This one is close, and what
// lies between is stepped over.
larch::Key shortly_before(std::string_view target) {
  static constexpr std::string_view kLate = "\xff\xff\xff\xff";
  larch::Key key{std::string(target)};
  larch::Key close;
  if (key.bytes.back() == '\1') {
    key.bytes.back() = '\0';
    close = key.child(kLate);
  } else {
    std::string last = key.last_subscript();
    close = key = key.parent();
    if (const auto number = larch::Number::canonical(last)) {
      if (const auto below = number_below(*number)) close.append(below->text());
    } else if (last.back() != '\0') {
      --last.back();
      close.append(last.append(kLate));
    }
  }
  const bool fits = close.bytes.size() < larch::kMaxKeyBytes && close.depth() <= larch::kMaxSubscripts;
  if (fits) return close;
  while (key.bytes.size() >= larch::kMaxKeyBytes) key = key.parent();
  return key;
}

}  // namespace

Cursor::Cursor(Instant& instant, larch::Key root, larch::Span bounds, bool wants_values, Traffic& traffic)
    : instant_(instant),
      bounds_(std::move(bounds)),
      traffic_(traffic),
      asked_{.root = std::move(root), .values = wants_values, .limit = kSmallestPage} {
  ask(bounds_.begin > asked_.root.bytes ? shortly_before(bounds_.begin) : larch::Key());
}

void Cursor::ask(larch::Key after) {
  FDW_CHECK(after.empty() || (asked_.root.contains(after) && after > asked_.after));
  asked_.after = std::move(after);
  answer_.emplace(instant_.request(asked_));
  ++traffic_.requests;
}

// Pages grow, and are read ahead, for as long as most of each is used.
bool Cursor::turn_page(std::string_view target, size_t skipped) {
  if (!std::exchange(is_first_page_, false)) {
    if (!page_.flag || page_.key.bytes >= bounds_.end) return false;
    is_dense_ = skipped < kSmallestPage / 2;
    asked_.limit = is_dense_ ? std::min(asked_.limit * kPageGrowth, larch::kMaxPageNodes) : kSmallestPage;
    if (!answer_) ask(target.empty() ? page_.key : std::max(page_.key, shortly_before(target)));
  }
  check_for_interrupts();
  // Its time may have run out while nobody waited, in an outage that is over.
  std::optional<larch::Result> ready = answer_->take(std::chrono::milliseconds(0));
  if (ready && ready->status == larch::Status::unavailable) {
    ready.reset();
    answer_.emplace(instant_.request(asked_));
  }
  page_ = ready ? larch::or_throw(std::move(*ready)) : await(*answer_);
  answer_.reset();
  place_ = page_.nodes.begin();
  if (is_dense_ && page_.flag && page_.key.bytes < bounds_.end) {
    ask(page_.key);
    answer_->notify_on_loop([] {});  // Sends it now, and has the client's thread receive it.
  }
  return true;
}

const larch::NodeView* Cursor::next() {
  FDW_CHECK(place_ != larch::Nodes::end());
  ++traffic_.nodes;
  return ++place_ == larch::Nodes::end() ? seek({}) : &*place_;
}

const larch::NodeView* Cursor::seek(std::string_view target) {
  if (target >= bounds_.end) return nullptr;
  size_t skipped = 0;
  do {
    for (; place_ != larch::Nodes::end(); ++place_, ++skipped, ++traffic_.nodes) {
      if ((*place_).key >= target) return &*place_;
    }
  } while (turn_page(target, skipped));
  return nullptr;
}

}  // namespace larch_fdw
