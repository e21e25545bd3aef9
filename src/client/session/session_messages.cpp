// What a session sends, and what it makes of the answers.
#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

// A Cancel can pass its Lock inside the server, so it is repeated until the Lock is answered.
// Ever more rarely, since thousands may time out in an outage.
constexpr Duration kCancelPeriod = 100ms;
constexpr Duration kLongestCancelPeriod = 3s;

std::optional<usage::Wait> wait_for(const QueuedCall& call) {
  if (call.is<Lock>()) return usage::Wait::lock;
  if (call.is<Update, Merge, Atomic, Batch, Commit>()) return usage::Wait::commit;
  return std::nullopt;
}

// A smaller request of a job may be answered from escrow, which knows no grain.
bool is_paced(const Command& command) {
  constexpr wire::Grain kNeverPaced = 2 << 10;
  size_t bytes = 0;
  for (const Update& update : updates_of(command)) bytes += bytes_of(update);
  return !wire::fits(kNeverPaced, updates_of(command).size(), bytes);
}

}  // namespace

void Session::set_label(std::string label) {
  if (label.size() > wire::kMaxLabelBytes)
    throw Error(Status::limit, fmt::format("a label has at most {} bytes", wire::kMaxLabelBytes));
  uint64_t first = calls_.empty() ? last_serial_ + 1 : calls_.front().serial;
  if (open_place_) first = std::min(first, open_place_->serial);
  trail_.set_label(label);
  // A call that has stepped aside is older than the queue's.
  labels_.set(std::move(label), last_serial_, std::min(first, line_.first()));
}

void Session::add_label_to(wire::Ping& ping) {
  if (!calls_.empty()) return;
  if (std::optional<std::string> label = labels_.take_for_ping())
    ping.labels.value.push_back({credentials_, last_number_, *std::move(label)});
}

void Session::transmit(Instant now) {
  if (now < resume_at_) return;
  if (phase_ == Phase::opening) {
    send_open(now);
  } else if (!calls_.empty() && calls_.front().is_read()) {
    send_reads(now);
  } else {
    send_requests(now);
  }
  send_confirmation(now);
  keep_turn(now);
}

void Session::keep_turn_until(Instant end) {
  end_of_turn_ = end;
  if (keep_turn_at_ != kNever) return;
  keep_turn_at_ = core_.now();
  core_.schedule(*this);
}

void Session::keep_turn(Instant now) {
  if (now < keep_turn_at_) return;
  const bool goes_on = now < end_of_turn_ && phase_ == Phase::open;
  keep_turn_at_ = goes_on ? now + wire::KeepTurn::kEvery : kNever;
  if (goes_on && core_.can_send(*this)) core_.send(wire::KeepTurn{credentials_, end_of_turn_ - now});
}

void Session::send_open(Instant now) {
  if (now < lease_.open_due() || !core_.can_send(*this)) return;
  lease_.on_open_sent(now);
  core_.send(wire::Open{.nonce = nonce_,
                        .secret = credentials_.secret,
                        .owner = *options_.owner,
                        .takes_signals = {core_.takes_signals()},
                        .wants_reprieves = {options_.wants_reprieves}});
  core_.expect_to_hear(now);
}

void Session::send_confirmation(Instant now) {
  if (now < confirm_at_ || !core_.can_send(*this)) return;
  confirm_at_ = kNever;
  core_.send(wire::confirmation(credentials_, confirmed_));
}

void Session::send_reads(Instant now) {
  if (reads_in_flight_ > 0 || calls_.front().result || ended() || !core_.can_send(*this)) return;
  wire::Reads batch{.session = credentials_,
                    .tag = ++reads_tag_,
                    .allow_cached = state_at(now) == SessionState::live,
                    .means_percent = {true}};
  const std::shared_ptr<const Floor>& floor = calls_.front().floor;
  if (floor && core_.copies_.is_for_this_agent(*floor)) batch.floor = floor->least;
  for (Call& call : calls_) {
    const auto* read = std::get_if<Read>(&call.work);
    if (read == nullptr || call.result || call.floor != floor ||
        batch.reads.size() == wire::kMaxReadsInMessage)
      break;
    batch.reads.push_back(*read);
    call.sent_at = std::min(call.sent_at, now);
    if (const auto* claim = std::get_if<Claim>(read)) meter_.on_sent(now, *claim);
  }
  reads_in_flight_ = batch.reads.size();
  core_.send(std::move(batch));
}

void Session::send_requests(Instant now) {
  keep_warnings_before_close();
  const size_t window = std::min(calls_.size(), static_cast<size_t>(window_));
  for (size_t i = 0; i < window; ++i) {
    Call& call = calls_[i];
    const bool is_close = call.is<CloseSession>();
    if (call.is_orphan != has_orphans()) return;
    if (!call.number && (!call.is_command() || call.result || is_refused(call))) return;
    if (i > 0 && (is_close || (call.behind_failure && !call.number))) return;
    // It fails in its turn, or steps aside.
    if (passes_count_limit(call) || is_held_by_another(call) || meets_anothers(call)) return;
    if (i > 0 && line_.is_behind_waiter(call)) return;
    // A write whose caller has gone may be refused, and must then still come first.
    if (call.is_orphan && !call.number && i > 0 && !calls_[i - 1].is<RestoreWarning>()) return;
    if (call.scope == InScope::accepted && !call.number && i + 1 == calls_.size() && now < hold_until_)
      return;
    if (!call.result && !call.in_flight) {
      if (!core_.can_send(*this)) return;
      send_request(now, call);
      if (call.cancelling) cancel_at_ = {};
    }
    if (call.cancelling && !call.result && now >= cancel_at_) {
      core_.send(wire::Cancel{credentials_, call.number});
      if (cancel_at_ == Instant{}) cancelled_at_ = now;
      cancel_at_ = now + std::clamp((now - cancelled_at_) / 2, kCancelPeriod, kLongestCancelPeriod);
    }
    if (is_close || call.is<Lock>() || !call.lock_steps.empty() || call.parts() > 0) return;
  }
}

void Session::send_request(Instant now, Call& call) {
  settle(call);
  call.resent = static_cast<bool>(call.number);
  if (!call.number) {
    call.number = ++last_number_;
    call.label = labels_.take_for_request(call.serial);
    call.sent_at = now;
  }
  call.in_flight = true;
  confirm_at_ = kNever;
  auto& command = std::get<Command>(call.work);
  if (!call.resent) meter_.on_sent(now, command);
  if (call.is<CloseSession>()) core_.report_usage(now, this);
  if (auto* commit = std::get_if<Commit>(&command); commit != nullptr && commit->due != kNever) {
    commit->deadline = {core_.leader_clock_.at(commit->due)};
    // Only the log can say whether an earlier copy has applied, so this takes its place there.
    if (!commit->deadline.value && !planted(Bug::resend_without_deadline)) {
      const Commit refused{.refusal = Refusal{Refusal::Cause::other_leader}};
      return core_.send(wire::Request{{}, credentials_, call.number, confirmed_, refused, {}, {call.label}});
    }
  }
  // The command is lent to the message, to save a copy.
  wire::Message message =
      wire::Request{{}, credentials_, call.number, confirmed_, std::move(command), call.frees, {call.label}};
  if (auto& request = std::get<wire::Request>(message); std::holds_alternative<CloseSession>(request.command))
    call.last_visit = trail_.send(now, /*is_last=*/true, request.visits.value);
  core_.send(message);
  command = std::move(std::get<wire::Request>(message).command);
}

void Session::on_opened(Instant now, const wire::Opened& opened) {
  if (phase_ != Phase::opening || !lease_.on_open_answered()) return;
  if (opened.status == Status::retry) {
    back_off(now);
  } else if (opened.status == Status::ok) {
    phase_ = Phase::open;
    credentials_.id = opened.session;
    core_.busy_counters_.replace(opened.busy.value);
    cluster_ = core_.cluster_;
    lease_.on_opened();
    trail_.on_opened(id(), *options_.owner);
    if (options_.wants_reprieves && core_.host_.wills() != nullptr) {
      will_ = core_.host_.wills()->make();
      will_.add({.silent = credentials_});
    }
    trail_.on_dated(opened.logged_at.value, lease_.open_sent(), now);
    backoff_.reset();
  } else {
    end(Phase::expired, Result::failure(opened.status, "the cluster refused to open the session"));
  }
  core_.schedule(*this);
}

void Session::start_afresh(uint64_t nonce, uint64_t secret) {
  nonce_ = nonce;
  credentials_.secret = secret;
  lease_ = {};
  // The core knew both by the old nonce.
  timer_ = kNever;
  congested_ = false;
  core_.schedule(*this);
}

void Session::on_reply(Instant now, wire::Reply&& reply) {
  if (reply.number <= confirmed_ || reply.number > last_number_ || abandoning_) return;
  Call& call = calls_[reply.number - confirmed_ - 1];
  LARCH_CHECK(call.number == reply.number);
  if (call.result) return;
  call.in_flight = false;
  core_.schedule(*this);
  const Status status = reply.result.status;
  if (status == Status::retry) {
    window_ = std::max(window_ / 2, 1.0);
    back_off(now);
    return;
  }
  const bool caught_up = &call == &calls_.back();
  window_ = std::min<double>(window_ + (caught_up ? window_ : 1 / window_), wire::kRequestWindow);
  backoff_.reset();
  if (reply.grain.value != 0 || (grain_ != 0 && is_paced(std::get<Command>(call.work))))
    core_.grain_.store(grain_ = reply.grain.value, std::memory_order_relaxed);
  core_.busy_counters_.replace(reply.busy.value);
  meter_.on_reply(now, std::get<Command>(call.work), reply.result);
  trail_.on_reply(std::get<Command>(call.work), reply.result, labels_.of(call.serial));
  if (status == Status::ok) trail_.on_logged(call.last_visit);
  if (const auto wait = wait_for(call)) core_.count(*wait, now - call.sent_at);
  call.result = std::move(reply.result);
  call.result->provenance.floor = reply.floor;
  call.needs_room = status == Status::unavailable && call.is_orphan && !call.is<CommitPart>();
  if (status == Status::expired || status == Status::unknown_session) end(Phase::expired, expired());
  if (call.is<CloseSession>()) doomed_ = false;
  if (status != Status::ok && (call.scope == InScope::accepted || call.is<Batch>())) {
    doomed_ |= status != Status::expired && status != Status::unknown_session;
    end(Phase::expired,
        Result::failure(Status::expired, "the session ended when a deferred write or unlock failed: " +
                                             call.result->value.value_or(std::string(name_of(status)))));
  }
  if (status == Status::unknown_session && call.resent) {
    call.result =
        Result::failure(Status::outcome_unknown, "the session ended so long ago that it is forgotten");
  }
}

void Session::on_answers(Instant now, wire::Answers&& answers) {
  if (reads_in_flight_ == 0 || answers.tag != reads_tag_) return;
  const size_t asked = std::exchange(reads_in_flight_, 0);
  core_.schedule(*this);
  // An agent knows nothing of sessions, so once this one may have expired, the leader is asked instead.
  if (answers.cached && state_at(now) != SessionState::live) return;
  if (answers.status == Status::retry) {
    back_off(now);
  } else if (answers.status == Status::ok) {
    backoff_.reset();
    for (size_t i = 0; i < std::min(asked, answers.results.size()); ++i) {
      LARCH_CHECK(calls_[i].is_read());
      meter_.on_answer(now, std::get<Read>(calls_[i].work));
      trail_.on_read(std::get<Read>(calls_[i].work), answers.results[i], &labels_.of(calls_[i].serial));
      const bool is_claim = std::holds_alternative<Claim>(std::get<Read>(calls_[i].work));
      if (!answers.cached)
        core_.count(is_claim ? usage::Wait::lock : usage::Wait::cold_read, now - calls_[i].sent_at);
      calls_[i].result = std::move(answers.results[i]);
      calls_[i].result->provenance = {
          .as_of = answers.as_of, .is_guess = answers.guessed, .floor = answers.floor};
      calls_[i].result->provenance.rights = mark_of(core_.rights_);
    }
  } else if (answers.status == Status::expired || answers.status == Status::unknown_session) {
    end(Phase::expired, expired());
  } else {
    calls_.front().result = Result::failure(answers.status, "the read was refused");
  }
}

void Session::on_lost() {
  lease_.on_open_lost();
  trail_.on_lost();
  reads_in_flight_ = 0;
  resume_at_ = {};
  backoff_.reset();
  for (size_t i = 0; i < calls_.size() && calls_[i].number; ++i) calls_[i].in_flight = false;
  if (had_large_reply_) confirm_at_ = {};
  if (phase_ == Phase::opening || !calls_.empty() || had_large_reply_) core_.schedule(*this);
}

void Session::back_off(Instant now) {
  if (resume_at_ <= now) resume_at_ = now + backoff_.next(core_.random_);
}

}  // namespace larch::client
