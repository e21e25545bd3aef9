#include "agent/cache/trail.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr size_t kFarthestAhead = 512;
constexpr size_t kMaxSteps = 2 * kFarthestAhead;
constexpr size_t kGrowth = 4;  // So at least a quarter of what is fetched gets read.
constexpr size_t kMostHandedOver = 15;
constexpr size_t kMostNodesInScan = 4096;
// Over three misses. If more pointers lie between them, wide fills are serving the reader well.
constexpr size_t kMostPointersPassed = 64;

using Visit = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

std::string position_after(std::string_view key, bool reverse) {
  return reverse ? std::string(key) : std::string(key) + '\0';
}

// Moves the position past each node that `visit` accepts, while there are ranges, even stale ones.
// Says whether it has left the span.
bool scan(Holdings& holdings, const Span& span, bool reverse, std::string& position, Visit visit) {
  for (size_t work = 0; cache::Position{position, reverse}.within(span); ++work) {
    const auto held = holdings.ranges().find({position, reverse});
    if (held == holdings.ranges().end() || work > kMostNodesInScan) return false;
    const cache::Range& range = *held->second.range;
    for (size_t edge = range.lower_bound(position); edge != (reverse ? 0 : range.size());) {
      const size_t at = reverse ? --edge : edge++;
      const std::string_view key = range.key(at);
      if (span.contains(key) && ++work <= kMostNodesInScan && visit(key, range.value(at))) continue;
      position = position_after(key, !reverse);
      return !span.contains(key);
    }
    position = reverse ? range.span().begin : range.span().end;
  }
  return true;
}

}  // namespace

Trail::Trail(Key file, KeyPattern pattern, Pointer last, bool reverse, Trail* parent)
    : file_(std::move(file)),
      pattern_(std::move(pattern)),
      example_(std::move(last)),
      reverse_(reverse),
      parent_(parent),
      position_(parent == nullptr ? position_after(example_.key, reverse) : "") {}

Key Trail::record_named_by(std::string_view key, std::string_view value) const {
  const std::string name = pattern_.matches(key) ? example_.slot.in(key, value) : "";
  return name.empty() || name.size() > kMaxKeyBytes ? Key{} : file_.child(name);
}

std::optional<size_t> Trail::waste_since(Holdings& holdings, const std::string& key) const {
  size_t pointers = 0;
  size_t waste = 0;
  std::string position = position_after(key, reverse_);
  const Span between{std::min(key, example_.key) + '\0', std::max(key, example_.key)};
  const bool arrived = scan(holdings, between, reverse_, position, [&](auto passed, auto value) {
    const Key record = record_named_by(passed, value);
    if (record.empty()) return true;
    waste += holdings.holds({record.bytes}) ? 0 : 1;
    return ++pointers <= kMostPointersPassed && waste <= 2 * (kGrowth - 1);
  });
  return arrived ? std::optional(waste) : std::nullopt;
}

void Trail::resume_as(Trail other) {
  other.first_step_ = first_step_ + steps_.size();
  if (other.example_.is_like(example_) && other.parent_ == parent_) {
    earn();
    other.lead_ = lead_;
    other.credit_ = credit_;
    if (parent_ != nullptr) other.lengthen();  // Its pointers came too late.
  }
  *this = std::move(other);
}

bool Trail::on_read(const Key& key, bool missed) {
  const auto step = std::ranges::find_if(steps_, [&](const Step& each) { return each.record.contains(key); });
  if (step == steps_.end()) return false;
  if (std::exchange(step->awaited, false)) {
    for (auto passed = steps_.begin(); passed != step; ++passed) {
      if (!passed->awaited) continue;
      read_in_a_row_ = passed->handed_over ? read_in_a_row_ + 1 : 0;
      if (passed->handed_over) earn();
    }
    ++read_in_a_row_;
    --awaited_;
    earn();
    if (missed) lengthen();
  }
  pass_to(first_step_ + (step - steps_.begin()));
  if (missed && first_step_ - std::exchange(last_missed_, first_step_) < kMostPointersPassed / 2)
    in_wide_fills_ = 0;
  return true;
}

void Trail::hand_over(HandOver hand_over) {
  const size_t most = std::min({read_in_a_row_ / 4, lead_ / 4, kMostHandedOver});
  for (size_t next = 1; next <= most && next + 1 < steps_.size(); ++next) {
    Step& step = steps_[next];
    if (step.awaited && !step.handed_over && !(step.handed_over = hand_over(step.record))) return;
  }
}

void Trail::earn() { credit_ = std::min(credit_ + kGrowth, kFarthestAhead); }

void Trail::lengthen() {
  for (Trail* trail = this; trail != nullptr; trail = trail->parent_)
    trail->lead_ = std::min(trail->lead_ * kGrowth, kFarthestAhead);
}

// Reads of the parent's records may be unseen here, if the client has copies of them.
void Trail::pass_to(uint64_t step) {
  for (; first_step_ < step && !steps_.empty(); ++first_step_) {
    awaited_ -= steps_.front().awaited ? 1 : 0;
    steps_.pop_front();
  }
  if (parent_ != nullptr && !steps_.empty()) parent_->pass_to(steps_.front().source);
}

void Trail::extend(Holdings& holdings, Fetch fetch) {
  if (awaited_ > lead_ - lead_ / 4 || credit_ == 0) return;  // So that many fetches share a packet.
  if (parent_ == nullptr) {
    extend_within(holdings, pattern_.span(), fetch);
    return;
  }
  if (source_ < parent_->first_step_) {
    source_ = parent_->first_step_;
    position_.clear();
  }
  for (; source_ < parent_->first_step_ + parent_->steps_.size(); ++source_, position_.clear()) {
    const Span span = Span::subtree(parent_->steps_[source_ - parent_->first_step_].record);
    if (position_.empty()) position_ = reverse_ ? span.end : span.begin;
    if (!extend_within(holdings, span, fetch)) return;
  }
}

bool Trail::extend_within(Holdings& holdings, const Span& span, Fetch fetch) {
  return scan(holdings, span, reverse_, position_, [&](auto key, auto value) {
    if (awaited_ >= lead_ || credit_ == 0 || steps_.size() == kMaxSteps) return false;
    Key record = record_named_by(key, value);
    if (record.empty() || (!steps_.empty() && steps_.back().record == record)) return true;
    if (in_wide_fills_ < kMostPointersPassed) {
      const auto held = holdings.ranges().find({record.bytes});
      in_wide_fills_ = held != holdings.ranges().end() && held->second.wide ? in_wide_fills_ + 1 : 0;
    }
    const Outcome outcome = in_wide_fills_ < kMostPointersPassed ? fetch(record) : Outcome::needless;
    if (outcome == Outcome::no_room) return false;
    steps_.push_back({std::move(record), source_, outcome == Outcome::asked});
    if (outcome == Outcome::asked) {
      ++awaited_;
      --credit_;
    }
    return true;
  });
}

bool Trail::has_led_to(const Key& key) const {
  return std::ranges::any_of(steps_, [&](const Step& step) { return step.record.contains(key); });
}

bool Trail::descends_from(const Trail& other) const {
  return this == &other || (parent_ != nullptr && parent_->descends_from(other));
}

}  // namespace larch::agent
