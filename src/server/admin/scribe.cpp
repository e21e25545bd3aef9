#include "server/admin/scribe.h"

#include <algorithm>

#include "base/log.h"
#include "server/leader/leader_term.h"

namespace larch::server {
namespace {

constexpr size_t kMaxUnlogged = 1024;
constexpr size_t kMaxActBytes = 300;
constexpr Duration kRetryPeriod = 500ms;

}  // namespace

void Scribe::record(Instant now, wire::ConnectionId connection, const std::string& what, LeaderTerm* leader) {
  if (std::exchange(last_asked_[connection], what) == what) return;
  const state::Act act{options_.wall_clock ? options_.wall_clock() : state::WallTime{},
                       gatekeeper_.certificate_of(connection), what.substr(0, kMaxActBytes)};
  log::info("{} asks to {}", act.certificate, act.what);
  if (unlogged_.empty()) next_try_ = now + kRetryPeriod;
  if (unlogged_.size() < kMaxUnlogged) {
    unlogged_.push_back(act);
    host_.keep_acts(unlogged_);
  }
  send(now, act, leader);
}

Instant Scribe::poll(Instant now, LeaderTerm* leader) {
  const size_t logged = std::erase_if(unlogged_, [&](const state::Act& act) {
    return std::ranges::count(gatekeeper_.standing().recent_acts, act) > 0;
  });
  if (logged > 0) host_.keep_acts(unlogged_);
  if (unlogged_.empty()) return kNever;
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
