#include "gtm/library/floor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/host.h"

namespace larch::gtm {
namespace {

constexpr Duration kNewsPeriod = 50ms;
// After so long without news, the passing of time is an input too.
constexpr Duration kLongestTrust = 250ms;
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

void Floor::renew(Session& session, bool can_follow) {
  const bool had_input = has_input_.exchange(false, std::memory_order_relaxed);
  const Instant now = BootClock::now();
  const int64_t second = wall_clock() / 1s;  // Before the agent's count is read.
  if (had_input) expects_commit_ = std::exchange(had_reply_, false);
  const bool wants = !is_polling(now, had_input) && can_follow;
  if (std::exchange(wants_to_follow_, wants) != wants) session.set_following(wants);

  const client::Progress progress = wants ? session.progress() : client::Progress{};
  const bool has_changed = std::exchange(follows_, progress.table != 0) != follows_ ||
                           (follows_ && progress.table != floor_.table);
  is_mixed_ |= has_changed;
  floor_.until = now + kNewsPeriod;
  if (!follows_) return;
  const bool is_wish_met = progress.answered >= wish_.number;
  if (is_wish_met) trusted_until_ = std::max(trusted_until_, wish_.made + kLongestTrust);
  const bool is_too_old = now >= trusted_until_ && progress.has_reached(floor_);
  if (has_changed || (had_input && !planted(Bug::ignore_input)) ||
      (is_too_old && !planted(Bug::trust_for_ever))) {
    second_ = second;
    start_afresh(progress, now);
  } else if (is_wish_met && !planted(Bug::trust_for_ever)) {
    wish_ = {progress.asked + 1, now};
    session.ask_for_news({.table = floor_.table, .least = {.fresh = wish_.number}});
  }
}

void Floor::start_afresh(const client::Progress& progress, Instant now) {
  LARCH_CHECK(progress.table != 0);
  // The fresh position covers them, and another agent's may be of another history.
  if (std::exchange(floor_.table, progress.table) != progress.table) floor_.least.point = own_point_ = {};
  floor_.least.fresh = progress.asked + (planted(Bug::take_earlier_request) ? 0 : 1);
  wish_ = {floor_.least.fresh, now};
  trusted_until_ = now + kLongestTrust;
  is_reached_ = has_asked_ = false;
}

client::Floor Floor::early() const {
  LARCH_CHECK(follows_ && own_point_ <= floor_.least.point);
  return {.table = floor_.table, .least = {.point = own_point_}, .until = floor_.until};
}

bool Floor::look(const client::Progress& progress) {
  if (progress.table != floor_.table) on_input();
  is_reached_ = progress.has_reached(floor_);
  return is_reached_ || (progress.table == floor_.table && progress.answered >= floor_.least.fresh &&
                         floor_.least.point == own_point_);
}

void Floor::ask_early(Session& session) {
  LARCH_CHECK(follows_);
  if (expects_commit_ || std::exchange(has_asked_, true)) return;
  if (session.progress().asked < floor_.least.fresh) session.ask_for_news(floor_);
}

void Floor::raise(LogPoint point) { floor_.least.point = std::max(floor_.least.point, point); }

void Floor::on_answer(Result& answer) {
  Provenance& from = answer.provenance;
  if (follows_ && answer.ok() && !from.is_guess) {
    if (!from.floor && !planted(Bug::leased_read_is_no_input)) {
      is_mixed_ = true;
      on_input();
    }
    // A copy's is the agent's own position.
    if (from.floor > floor_.least.point && !from.copy) is_reached_ = false;
    if (!planted(Bug::answer_leaves_floor)) raise(from.floor);
  }
  if (is_mixed_) from.vintage = 0;
}

void Floor::on_reply(const Result& reply) {
  if (!follows_ || planted(Bug::reply_leaves_floor)) return;
  if (!reply.provenance.floor) return on_input();
  raise(reply.provenance.floor);
  own_point_ = floor_.least.point;
  is_reached_ = false;
}

void Floor::on_fresh_reply(const Result& reply) {
  const Status status = reply.status;
  if (status != Status::ok && status != Status::conflict && status != Status::lock_timeout) return;
  if (!std::exchange(had_reply_, true)) debt_until_ -= kDebtOfInput;
  if (!follows_ || !reply.provenance.floor) return;
  LARCH_CHECK(floor_.least.point >= reply.provenance.floor || planted(Bug::reply_leaves_floor));
  floor_.least.fresh = 0;
  wish_ = {};
  on_wait_for_news();
}

// From its end, or a long link would leave no time to read.
void Floor::on_wait_for_news() {
  const Instant now = BootClock::now();
  trusted_until_ = now + kLongestTrust;
  floor_.until = now + kNewsPeriod;
}

}  // namespace larch::gtm
