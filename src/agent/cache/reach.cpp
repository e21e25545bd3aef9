#include "agent/cache/reach.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr int kMostNodes = 1 << 15;  // More than a fill's longest list.
constexpr uint32_t kTrialsAfterMiss = 4;

// Charts that were cut alike teach one lesson, however many of them are read.
void widen(uint16_t& end, uint16_t too_few) {
  end = static_cast<uint16_t>(std::clamp<int>(2 * too_few, end, kMostNodes));
}

uint16_t with_margin(uint16_t end) { return static_cast<uint16_t>(end + end / 2); }

}  // namespace

fill::Ends Reach::Cut::wish() const {
  return on_trial ? fill::Ends{} : fill::Ends{with_margin(ends.front), with_margin(ends.back)};
}

Reach::Cut Reach::next_cut() {
  if (++fills_ > options_.fills_per_lesson) start_again();
  return {ends_, trial_left_ > 0};
}

void Reach::on_trial_fill() {
  if (trial_left_ > 0) --trial_left_;
}

void Reach::on_read_between(const Cut& cut, const Span& middle, std::string_view position) {
  const size_t like_front = shared_bytes(position, middle.begin);
  const size_t like_back = shared_bytes(position, middle.end);
  if (like_front >= like_back) widen(ends_.front, cut.ends.front);
  if (like_back >= like_front) widen(ends_.back, cut.ends.back);
  trial_left_ = std::max(trial_left_, options_.trial_fills * (cut.on_trial ? 1 : kTrialsAfterMiss));
}

void Reach::start_again() {
  ends_ = {options_.least_nodes, options_.least_nodes};
  trial_left_ = options_.trial_fills;
  fills_ = 0;
}

}  // namespace larch::agent
