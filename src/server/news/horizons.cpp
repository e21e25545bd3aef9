#include "server/news/horizons.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// While one is unanswered. So a follower costs the leader 4,000 messages a second at most.
constexpr Duration kLeastGapOfQuestions = 250us;
constexpr Duration kAskAgainAfter = 50ms;
constexpr Duration kHastenCommitsFor = 1s;
constexpr size_t kMostQuestions = 1 << 12;

}  // namespace

wire::WishId Horizons::ask() {
  if (planted(Bug::fresh_by_earlier_question) && last_asked_) return last_asked_;
  is_wanted_ = true;
  return last_asked_ + 1;
}

std::optional<LogPoint> Horizons::answer_to(wire::WishId question) const {
  if (question > last_answered_) return std::nullopt;
  if (question <= reached_.tag) return reached_.answer;
  const auto found = std::ranges::lower_bound(questions_, question, {}, &Question::tag);
  return found != questions_.end() && found->answer ? std::optional(found->answer) : std::nullopt;
}

bool Horizons::is_in_touch(Instant now) const { return now < in_touch_until_; }

void Horizons::on_question(Instant now, wire::ConnectionId follower, ServerId id,
                           const wire::WantHorizon& question) {
  if (!raft_.is_leader()) return;
  unanswered_[follower] = question.tag;
  raft_.hasten_commits(id, now + kHastenCommitsFor);
}

// An answer serves the earlier questions too.
void Horizons::on_answer(const wire::Horizon& answer) {
  if (answer.tag <= last_answered_ || answer.tag > last_asked_ || !answer.point) return;
  auto question = std::ranges::upper_bound(questions_, last_answered_, {}, &Question::tag);
  for (; question != questions_.end() && question->tag <= answer.tag; ++question)
    question->answer = answer.point;
  last_answered_ = answer.tag;
  strain_of_leader_ = answer.strain_percent / 100.0;
  has_progress_ = true;
}

void Horizons::pose(Instant now) {
  // Those who await a forgotten one get the next one's answer.
  if (questions_.size() == kMostQuestions) questions_.pop_front();
  questions_.push_back({++last_asked_, now});
  asked_at_ = now;
  is_wanted_ = false;
}

Instant Horizons::poll(Instant now, const WriteHistory* lead, LogPoint applied, bool keeps_in_touch) {
  const auto next_due = [&] {
    const bool is_owed = last_answered_ < last_asked_;
    if (!is_owed) return is_wanted_ ? now : keeps_in_touch ? asked_at_ + kInTouchFor / 2 : kNever;
    if (asked_of_ != raft_.leader()) return now;
    return !keeps_in_touch ? kNever : asked_at_ + (is_wanted_ ? kLeastGapOfQuestions : kAskAgainAfter);
  };
  Instant wake = kNever;
  if (lead != nullptr && (now < raft_.lease_until() || planted(Bug::fresh_when_deposed))) {
    const LogPoint horizon = planted(Bug::fresh_is_committed) ? applied : lead->horizon();
    for (const auto& [follower, tag] : std::exchange(unanswered_, {}))
      transport_.send(follower,
                      wire::Horizon{tag, horizon, static_cast<uint32_t>(100 * transport_.strain())});
    if (is_wanted_ || last_answered_ < last_asked_) {
      pose(now);
      on_answer({last_asked_, horizon});
    }
  } else if (!raft_.is_leader() && raft_.leader()) {
    unanswered_.clear();
    if (now >= next_due()) {
      pose(now);
      peers_.send(asked_of_ = raft_.leader(), wire::WantHorizon{last_asked_});
      if (planted(Bug::fresh_by_follower)) on_answer({last_asked_, applied});
    }
    wake = next_due();
  }
  for (; !questions_.empty() && questions_.front().answer && questions_.front().answer <= applied;
       questions_.pop_front()) {
    LARCH_CHECK(reached_.tag < questions_.front().tag);
    reached_ = questions_.front();
    in_touch_until_ = reached_.asked_at + kInTouchFor;
    has_progress_ = true;
  }
  return wake;
}

}  // namespace larch::server
