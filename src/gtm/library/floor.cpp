#include "gtm/library/floor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/host.h"
#include "tree/spans.h"
#include "tree/transaction/guesses.h"
#include "wire/news_messages.h"

namespace larch::gtm {
namespace {

constexpr Duration kNewsPeriod = 50ms;
// After so long, the passing of time is an input too. A change of rights waits that out.
constexpr Duration kLongestTrust = wire::kLongestTrustInNews;
// A lease is cheaper for a process that needs news more often than this, in a burst of more than 16.
constexpr Duration kDebtOfInput = 100ms;
constexpr Duration kMostDebt = 16 * kDebtOfInput;

}  // namespace

void Floor::on_second(int64_t shown) {
  if (shown != second_.load(std::memory_order_relaxed) && !planted(Bug::second_is_no_input)) on_input();
}

// An input that a commit follows costs no trip, so on_fresh_reply() forgives its debt.
bool Floor::is_polling(Instant now, bool has_input) {
  if (has_input)
    debt_until_ = std::min(std::max(debt_until_, now) + kDebtOfInput, now + kMostDebt + kDebtOfInput);
  return is_poller_ = debt_until_ > now + (is_poller_ ? kDebtOfInput : kMostDebt);
}

void Floor::want_to_follow(Session& session, bool wants) {
  if (std::exchange(wants_to_follow_, wants) != wants) session.set_following(wants);
}

void Floor::renew(Session& session, Follow follow) {
  const bool had_input = has_input_.exchange(false, std::memory_order_relaxed);
  const Instant now = BootClock::now();
  const int64_t second = wall_clock() / 1s;  // Before the agent's count is read.
  if (had_input) expects_commit_ = std::exchange(had_reply_, false);
  inputs_ += had_input ? 1 : 0;
  const bool wants = is_polling(now, had_input) ? follow == Follow::yes : follow != Follow::no;
  want_to_follow(session, wants);

  const client::Progress progress = wants ? session.progress() : client::Progress{};
  const bool has_changed = std::exchange(follows_, progress.table != 0) != follows_ ||
                           (follows_ && progress.table != floor_.table);
  is_mixed_ |= has_changed;
  floor_.until = now + kNewsPeriod;
  if (!follows_) return;
  const bool is_wish_met = progress.answered >= wish_.number;
  if (is_wish_met) trusted_until_ = std::max(trusted_until_, wish_.made + kLongestTrust);
  const bool is_too_old = now >= trusted_until_;
  if (has_changed || (had_input && !planted(Bug::ignore_input)) ||
      (is_too_old && !planted(Bug::trust_for_ever))) {
    if (second_.exchange(second) != second) ++inputs_;  // A reading of the clock would now hide that one.
    start_afresh(progress, now);
  } else if (is_wish_met && !planted(Bug::trust_for_ever)) {
    wish_ = {progress.asked + 1, now};
    session.ask_for_news({.table = floor_.table, .least = {.fresh = wish_.number}});
  }
  if (!planted(Bug::trust_for_ever)) floor_.until = std::min(floor_.until, trusted_until_);
}

void Floor::start_afresh(const client::Progress& progress, Instant now) {
  LARCH_CHECK(progress.table != 0);
  // The fresh position covers them, and another agent's may be of another history.
  if (std::exchange(floor_.table, progress.table) != progress.table)
    floor_.least.point = early_point_ = own_point_ = {};
  floor_.least.fresh = progress.asked + (planted(Bug::take_earlier_request) ? 0 : 1);
  wish_ = {floor_.least.fresh, now};
  trusted_until_ = now + kLongestTrust;
  is_reached_ = has_asked_ = false;
}

client::Floor Floor::early(const Read& read) const {
  client::Floor floor = before_own_writes();
  // A record that is new is as empty in any older copy.
  if (const auto* guess = std::get_if<Guess>(&read); guess != nullptr && guess->expects_nothing)
    floor.least.point = {};
  if (lacks_own_write(read)) floor.least.point = own_point_;
  return floor;
}

client::Floor Floor::before_own_writes() const {
  LARCH_CHECK(follows_ && early_point_ <= floor_.least.point && own_point_ <= floor_.least.point);
  return {.table = floor_.table, .least = {.point = early_point_}, .until = floor_.until};
}

bool Floor::lacks_own_write(const Read& read) const {
  return follows_ && own_point_ > early_point_ && overlaps_any(own_writes_, reach_of(read));
}

bool Floor::look(const client::Progress& progress) {
  if (progress.table != floor_.table) on_input();
  if (progress.position >= own_point_) early_point_ = std::max(early_point_, own_point_);
  is_reached_ = progress.has_reached(floor_);
  return is_reached_ || (progress.table == floor_.table && progress.answered >= floor_.least.fresh &&
                         floor_.least.point == early_point_);
}

void Floor::ask_early(Session& session) {
  if (!follows_ || expects_commit_ || std::exchange(has_asked_, true)) return;
  if (session.progress().asked < floor_.least.fresh) session.ask_for_news(floor_);
}

void Floor::raise(LogPoint point) { floor_.least.point = std::max(floor_.least.point, point); }

void Floor::on_answer(Result& answer) {
  Provenance& from = answer.provenance;
  if (follows_ && answer.ok() && !from.is_guess) {
    if (!from.floor) {
      is_mixed_ = true;
      on_input();
    }
    // A copy's is the agent's own position.
    if (from.floor > floor_.least.point && !from.copy) is_reached_ = false;
    if (!planted(Bug::answer_leaves_floor)) raise(from.floor);
  }
  if (is_mixed_) from.vintage = 0;
}

// A turn that has waited for others reads what they wrote. One that overlaps theirs has been told that.
void Floor::on_turn(Result& claimed) {
  on_answer(claimed);
  if (!follows_ || !claimed.ok() || !claimed.value || codec::decode<wire::Claimed>(*claimed.value).is_early)
    return;
  if (planted(Bug::date_early_read_by_claim)) return;  // Or this wait would mostly hide it.
  const Provenance& from = claimed.provenance;
  early_point_ = std::max(early_point_, std::min({from.as_of, from.floor, floor_.least.point}));
}

void Floor::on_reply(const Result& reply, std::optional<std::vector<Span>> written) {
  if (!follows_ || planted(Bug::reply_leaves_floor)) return;
  if (!reply.provenance.floor) return on_input();
  raise(reply.provenance.floor);
  early_point_ = written && reply.ok() ? std::max(early_point_, own_point_) : floor_.least.point;
  own_point_ = floor_.least.point;
  own_writes_ = united(std::move(written).value_or(std::vector<Span>()));
  is_reached_ = false;
}

void Floor::on_fresh_reply(const Result& reply, Instant sent) {
  const Status status = reply.status;
  if (status != Status::ok && status != Status::conflict && status != Status::lock_timeout) return;
  if (!std::exchange(had_reply_, true)) debt_until_ -= kDebtOfInput;
  if (!follows_ || !reply.provenance.floor) return;
  LARCH_CHECK(floor_.least.point >= reply.provenance.floor || planted(Bug::reply_leaves_floor));
  floor_.least.fresh = 0;
  wish_ = {.made = sent};
  trusted_until_ = sent + kLongestTrust;
  floor_.until = std::min(BootClock::now() + kNewsPeriod, trusted_until_);
}

}  // namespace larch::gtm
