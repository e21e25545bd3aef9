#include "consensus/answer_timer.h"

#include <algorithm>
#include <utility>

namespace larch::consensus {
namespace {

constexpr Duration kAnswersAveraged = 1s;

}  // namespace

void AnswerTimer::on_sent(Instant now, Index last) {
  if (timed_) return;
  timed_ = last;
  sent_ = now;
}

void AnswerTimer::on_synced(Instant now, Index synced) {
  if (!timed_ || synced < timed_) return;
  timed_ = {};
  const double weight =
      std::min(seconds_in(now - std::exchange(last_answer_, now)) / seconds_in(kAnswersAveraged), 1.0);
  usual_ += std::chrono::duration_cast<Duration>((now - sent_ - usual_) * weight);
}

}  // namespace larch::consensus
