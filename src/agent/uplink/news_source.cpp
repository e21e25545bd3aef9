#include "agent/uplink/news_source.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr Duration kFirstShunning = 2s;
constexpr Duration kLongestShunning = 1min;

}  // namespace

wire::ConnectionId NewsSource::choose(Instant now, const Way& way) {
  const auto usable = [&](ServerId server) {
    const auto shunned = shunned_.find(server);
    return shunned != shunned_.end() && now < shunned->second.until ? wire::ConnectionId{}
                                                                    : servers_.connection_to(server);
  };
  const auto is_here = [this](ServerId server) {
    return !machine_.empty() && servers_.machine_of(server) == machine_;
  };
  if (!is_here(way.leader)) {
    for (const wire::ServerAddress& member : servers_.members()) {
      if (is_here(member.id) && usable(member.id)) return usable(member.id);
    }
  }
  // One that has been removed gets no more of the log.
  if (!usable(advised_) || std::ranges::count(servers_.members(), advised_, &wire::ServerAddress::id) == 0)
    advised_ = {};
  return advised_ ? usable(advised_) : way.connection;
}

void NewsSource::shun(Instant now, wire::ConnectionId connection) {
  for (const wire::ServerAddress& member : servers_.members()) {
    if (servers_.connection_to(member.id) != connection) continue;
    auto& [until, span] = shunned_[member.id];
    span = now > until + kLongestShunning ? kFirstShunning
                                          : std::clamp(2 * span, kFirstShunning, kLongestShunning);
    until = now + span;
  }
}

}  // namespace larch::agent
