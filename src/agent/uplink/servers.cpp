#include "agent/uplink/servers.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace larch::agent {
namespace {

// A connection that lasted this long was sound, so the next dial need not wait.
constexpr Duration kSoundAfter = 5s;
// While no server names a leader, every client waits for the next dial.
constexpr int kLeaderlessHaste = 4;
constexpr Duration kDirectoryPatience = 10s;

}  // namespace

Servers::Servers(wire::Transport& transport, const std::vector<wire::ServerAddress>& configured,
                 uint64_t seed)
    : transport_(transport), random_(seed), turn_(random_()) {
  for (const wire::ServerAddress& server : configured)
    links_.push_back({.server = server, .configured = true});
}

void Servers::on_directory(wire::ConnectionId connection, wire::Directory directory) {
  Link* link = find(connection);
  if (link == nullptr) return;
  link->directory = std::move(directory);
  link->failure_logged = false;
  follow_membership();
}

void Servers::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  Link* link = find(connection);
  if (link == nullptr) return;
  if (!std::exchange(link->failure_logged, true)) {
    log::warning("no connection to server {} at {}: {}", link->server.id.value, link->server.address, reason);
  }
  if (link->directory && now - link->since > kSoundAfter) link->backoff.reset();
  if (link->server.id == preferred_.second) preferred_ = {};
  link->connection = {};
  link->directory.reset();
  link->dial_at = now + link->backoff.next(random_) / (newest_directory() == nullptr ? kLeaderlessHaste : 1);
}

void Servers::redial(Instant now, wire::ConnectionId connection, const std::string& reason) {
  transport_.close(connection);
  on_close(now, connection, reason);
}

void Servers::redial_stalest(Instant now) {
  const Link* stalest = nullptr;
  for (const Link& link : links_) {
    if (link.directory && (stalest == nullptr || link.since < stalest->since)) stalest = &link;
  }
  if (stalest != nullptr) redial(now, stalest->connection, "it names no leader");
}

Instant Servers::poll(Instant now) {
  Instant next = kNever;
  for (Link& link : links_) {
    if (link.connection && !link.directory && now >= link.since + kDirectoryPatience) {
      redial(now, link.connection, "it says nothing");
    }
    if (!link.connection && now >= link.dial_at) {
      link.connection = transport_.dial(link.server.address);
      link.since = now;
    }
    if (!link.directory)
      next = std::min(next, link.connection ? link.since + kDirectoryPatience : link.dial_at);
  }
  return next;
}

std::optional<Way> Servers::best_way() const {
  const wire::Directory* newest = newest_directory();
  if (newest == nullptr) return std::nullopt;
  std::optional<Way> direct;
  std::vector<Way> followers;
  for (const Link& link : links_) {
    if (!link.directory) continue;
    const Way way{link.connection, newest->term, newest->leader, link.directory->self};
    if (way.direct()) {
      direct = way;
    } else if (link.directory->term == newest->term && link.directory->leader) {
      if (preferred_ == std::pair(way.term, way.through)) return way;
      followers.push_back(way);
    }
  }
  if (direct) return direct;
  return followers[turn_ % followers.size()];
}

wire::ConnectionId Servers::connection_to(ServerId id) const {
  for (const Link& link : links_) {
    if (link.directory && link.directory->self == id) return link.connection;
  }
  return {};
}

Servers::Link* Servers::find(wire::ConnectionId connection) {
  const auto link = std::find_if(links_.begin(), links_.end(),
                                 [&](const Link& each) { return each.connection == connection; });
  return link == links_.end() ? nullptr : &*link;
}

const wire::Directory* Servers::newest_directory() const {
  const auto rank = [](const wire::Directory& directory) {
    return std::pair(directory.term, directory.self == directory.leader);
  };
  const wire::Directory* newest = nullptr;
  for (const Link& link : links_) {
    if (link.directory && link.directory->leader &&
        (newest == nullptr || rank(*link.directory) > rank(*newest))) {
      newest = &*link.directory;
    }
  }
  return newest;
}

// A configured server keeps its configured address, which may be the only one that works from here.
void Servers::follow_membership() {
  const wire::Directory* newest = newest_directory();
  if (newest == nullptr) return;
  const std::vector<wire::ServerAddress> members = newest->servers;
  std::erase_if(links_, [&](const Link& link) {
    const bool keep = link.configured || link.directory ||
                      std::find(members.begin(), members.end(), link.server) != members.end();
    if (!keep && link.connection) transport_.close(link.connection);
    return !keep;
  });
  for (const wire::ServerAddress& member : members) {
    const auto is_member = [&](const Link& link) { return link.server.id == member.id; };
    if (std::none_of(links_.begin(), links_.end(), is_member)) links_.push_back({.server = member});
  }
}

}  // namespace larch::agent
