#include "server/relay/lifelines.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr uint64_t agent_of(uint64_t epoch) { return epoch >> 24; }

}  // namespace

void Lifelines::on_attached(Path path, uint64_t epoch) {
  if (path.channel == 0) lines_[agent_of(epoch)] = path.connection;
  forget_whereabouts(line_of(epoch));
  if (path.channel != 0) on_sent_through(follower_of(path), epoch);
}

void Lifelines::on_sent_through(ServerId server, uint64_t epoch) {
  const wire::ConnectionId line = line_of(epoch);
  if (line && server != self_) behind_[server].insert(line);
}

void Lifelines::on_connection_closed(wire::ConnectionId connection) {
  std::erase_if(lines_, [&](const auto& line) { return line.second == connection; });
  forget_whereabouts(connection);
}

// The silence may be a short pause, and each agent that moves has to check its cache again. So the longer it
// lasts, the more are called.
Instant Lifelines::poll(Instant now, std::vector<ServerId> silent) {
  silent_ = std::move(silent);
  next_call_ = std::max(next_call_, now - options_.rescue_gap * (options_.agents_rescued_at_once - 1));
  for (const ServerId follower : silent_) {
    for (std::set<wire::ConnectionId>& stranded = behind_[follower]; !stranded.empty();) {
      if (next_call_ > now) return next_call_;
      next_call_ += options_.rescue_gap;
      ++counters_.rescues;
      transport_.send(stranded.extract(stranded.begin()).value(), wire::Reroute{self_});
    }
  }
  return kNever;
}

bool Lifelines::is_silent(ServerId follower) const { return std::ranges::count(silent_, follower) > 0; }

wire::ConnectionId Lifelines::line_of(uint64_t epoch) const {
  const auto found = lines_.find(agent_of(epoch));
  return found == lines_.end() ? wire::ConnectionId{} : found->second;
}

void Lifelines::forget_whereabouts(wire::ConnectionId line) {
  for (auto& [follower, lines] : behind_) lines.erase(line);
}

}  // namespace larch::server
