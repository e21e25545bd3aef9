#include "server/admin/scribe.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "server/leader/leader_term.h"

namespace larch::server {
namespace {

constexpr size_t kMaxUnlogged = 1024;
constexpr size_t kMaxActBytes = 300;
constexpr size_t kMaxOrderBytes = 9 << 10;  // More than the longest rights.
constexpr Duration kRetryPeriod = 500ms;
constexpr size_t kLinesOfOneCertificate = 16;  // In a minute, and of each kind.
constexpr size_t kLinesOfAll = 128;

}  // namespace

void Scribe::record(Instant now, wire::ConnectionId connection, const std::string& what, LeaderTerm* leader) {
  if (is_news(connection, what))
    add(now, {.certificate = gatekeeper_.certificate_of(connection), .what = what}, leader);
}

bool Scribe::is_news(wire::ConnectionId connection, const std::string& what) {
  return std::exchange(last_asked_[connection], what) != what;
}

void Scribe::record(Instant now, Path path, state::Act::Kind kind, const std::string& what,
                    LeaderTerm* leader) {
  std::string certificate = gatekeeper_.certificate_of(path);
  if (certificate.empty()) return;  // The path has ended, so its message is dropped.
  minute_ends_ = std::min(minute_ends_, now + 1min);
  size_t& lines = lines_in_minute_[kind];
  if (lines == kLinesOfAll && !minutes_.contains({certificate, kind})) certificate = "others";
  LARCH_CHECK(lines <= kLinesOfAll);
  Minute& minute = minutes_[{certificate, kind}];
  if (minute.recorded.contains(what)) {
    if (kind == state::Act::Kind::refusal) ++minute.more;
  } else if (lines == kLinesOfAll || minute.recorded.size() == kLinesOfOneCertificate) {
    ++minute.more;
  } else {
    ++lines;
    minute.recorded.insert(what);
    add(now, {.certificate = certificate, .what = what, .kind = kind}, leader);
  }
}

void Scribe::end_minute(Instant now, LeaderTerm* leader) {
  for (const auto& [whose, minute] : std::exchange(minutes_, {})) {
    if (minute.more == 0) continue;
    const char* verb = whose.second == state::Act::Kind::refusal  ? "refused:"
                       : whose.second == state::Act::Kind::signal ? "signal"
                                                                  : "extract";
    const std::string what = fmt::format("{} {} more in the last minute", verb, minute.more);
    add(now, {.certificate = whose.first, .what = what, .kind = whose.second}, leader);
  }
  lines_in_minute_.clear();
  minute_ends_ = kNever;
}

void Scribe::add(Instant now, state::Act act, LeaderTerm* leader) {
  act.time = clocks_.date(raft_.membership());
  const bool is_order = act.kind == state::Act::Kind::order;
  if (const size_t most = is_order ? kMaxOrderBytes : kMaxActBytes; act.what.size() > most)
    act.what.replace(most, std::string::npos, "...");
  log::info("{} {} {}", act.certificate, act.kind == state::Act::Kind::refusal ? "is" : "asks to",
            without_subscripts(act.what));
  if (unlogged_.empty()) next_try_ = now + kRetryPeriod;
  // An arbiter would never see its line in the record, and so send it for ever.
  if (!raft_.is_arbiter() && unlogged_.size() < (is_order ? kMaxUnlogged : kMaxUnlogged / 4)) {
    unlogged_.push_back(act);
    host_.keep_acts(unlogged_);
  }
  send(now, act, leader);
}

Instant Scribe::poll(Instant now, LeaderTerm* leader) {
  if (now >= minute_ends_) end_minute(now, leader);
  const size_t logged = std::erase_if(unlogged_, [&](const state::Act& act) {
    return std::ranges::count(gatekeeper_.standing().recent_acts, act) > 0;
  });
  if (logged > 0) host_.keep_acts(unlogged_);
  if (unlogged_.empty()) return minute_ends_;
  if (now < next_try_) return next_try_;
  next_try_ = now + kRetryPeriod;
  send(now, unlogged_.front(), leader);
  return now;
}

void Scribe::send(Instant now, const state::Act& act, LeaderTerm* leader) {
  if (leader != nullptr) {
    leader->order(now, {{}, state::Note{act}});
  } else if (raft_.leader()) {
    peers_.send(raft_.leader(), wire::AdminCall{0, "record", codec::encode(act)});
  }
}

}  // namespace larch::server
