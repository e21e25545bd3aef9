#include "agent/uplink/servers.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/log.h"

namespace larch::agent {
namespace {

// A connection that lasted this long was sound, so the next dial need not wait.
constexpr Duration kSoundAfter = 5s;
// While no server names a leader, every client waits for the next dial.
constexpr int kLeaderlessHaste = 4;
// TCP would repeat a lost first packet only after a second, and a cut may end with no more left of a lease
// than a far agent needs to connect.
constexpr Duration kSpareDialPeriod = 200ms;
constexpr size_t kMostSpares = 8;
constexpr Duration kDirectoryPatience = 10s;
constexpr Duration kAnotherSite = 10ms;   // Of round trip. A smaller difference may be noise.
constexpr Duration kAstrayPatience = 2s;  // Well beyond an election.

consensus::Rank rank_of(const wire::Directory& directory) {
  return {directory.promoted.term, directory.term};
}

}  // namespace

Servers::Servers(wire::Transport& transport, const std::vector<wire::ServerAddress>& configured,
                 uint64_t seed)
    : transport_(transport), random_(seed), turn_(random_()) {
  for (const wire::ServerAddress& server : configured)
    links_.push_back({.server = server, .configured = true});
}

void Servers::on_directory(wire::ConnectionId connection, wire::Directory directory) {
  for (Link& link : links_) keep_answered_dial(link);
  Link* link = find(connection);
  if (link == nullptr) return;
  link->directory = std::move(directory);
  link->failure_logged = false;
  link->refused = false;
  link->probed = false;
  review_at_ = {};
}

void Servers::on_detached(wire::ConnectionId connection) {
  if (Link* link = find(connection)) link->refused = true;
  preferred_ = {};
}

void Servers::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  for (Link& link : links_) std::erase(link.spares, connection);
  Link* link = find(connection);
  if (link == nullptr) return;
  if (!std::exchange(link->failure_logged, true)) {
    log::warning("no connection to server {} at {}: {}", link->server.id.value, link->server.address, reason);
  }
  if (!link->spares.empty()) {
    link->connection = link->spares.front();
    link->spares.erase(link->spares.begin());
    link->since = now;
    return;
  }
  if (link->directory && now - link->since > kSoundAfter) link->backoff.reset();
  if (link->server.id == preferred_.second) preferred_ = {};
  link->connection = {};
  if (std::exchange(link->directory, {})) review_at_ = {};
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

void Servers::probe() {
  for (Link& link : links_) {
    if (link.directory && !std::exchange(link.probed, true)) transport_.send(link.connection, wire::Alive{});
  }
}

void Servers::on_alive(wire::ConnectionId connection) {
  if (Link* link = find(connection)) link->probed = false;
}

Instant Servers::poll(Instant now, wire::ConnectionId in_use, bool in_haste) {
  stranded_from_ = in_haste ? std::min(stranded_from_, now + kAstrayPatience) : kNever;
  const bool was_stranded = std::exchange(is_stranded_, now >= stranded_from_);
  if (now >= review_at_ || is_stranded_ != was_stranded) review_at_ = review(now, in_use);
  Instant next = std::min(review_at_, is_stranded_ ? kNever : stranded_from_);
  for (Link& link : links_) {
    keep_answered_dial(link);
    if (link.connection && !link.directory && now >= link.since + kDirectoryPatience) {
      redial(now, link.connection, "it says nothing");
    }
    if (link.directory) continue;
    const bool wants_dial = !link.connection || (in_haste && !transport_.dial_trip(link.connection));
    if (wants_dial && now >= link.dial_at) dial(now, link);
    if (link.connection) next = std::min(next, link.since + kDirectoryPatience);
    if (wants_dial) next = std::min(next, link.dial_at);
  }
  return next;
}

void Servers::dial(Instant now, Link& link) {
  link.dial_at = now + kSpareDialPeriod;
  if (!link.connection) {
    link.connection = transport_.dial(link.server.address);
    link.since = now;
  } else if (link.spares.size() < kMostSpares) {
    link.spares.push_back(transport_.dial(link.server.address));
  }
}

// The others end before they can cost the server a handshake.
void Servers::keep_answered_dial(Link& link) {
  if (link.spares.empty()) return;
  const auto is_answered = [this](wire::ConnectionId dial) { return transport_.dial_trip(dial).has_value(); };
  if (!is_answered(link.connection)) {
    const auto answered = std::ranges::find_if(link.spares, is_answered);
    if (answered == link.spares.end()) return;
    std::swap(link.connection, *answered);
  }
  for (const wire::ConnectionId spare : std::exchange(link.spares, {})) transport_.close(spare);
}

std::optional<Way> Servers::best_way() const {
  const wire::Directory* newest = newest_directory();
  if (newest == nullptr) return std::nullopt;
  std::optional<Way> direct;
  std::vector<Way> followers;
  std::vector<Way> silent;
  for (const Link& link : links_) {
    if (!link.directory) continue;
    const Way way{link.connection, newest->term, newest->leader, link.directory->self, newest->promoted.term};
    if (way.direct()) {
      // The leader's own word may be on its way. Or this is a process that was left behind, and it refuses.
      if (is_in_step(link) || (!direct && !link.refused)) direct = way;
    } else if (is_in_step(link)) {
      if (preferred_ == std::pair(way.term, way.through)) return way;
      (link.probed ? silent : followers).push_back(way);
    }
  }
  if (direct) return direct;
  const std::vector<Way>& best = followers.empty() ? silent : followers;
  return best[turn_ % best.size()];
}

wire::ConnectionId Servers::connection_to(uint64_t start) const {
  for (const Link& link : links_) {
    if (link.directory && link.directory->start == start) return link.connection;
  }
  return {};
}

wire::ConnectionId Servers::connection_to(ServerId server) const {
  for (const Link& link : links_) {
    if (link.directory && link.directory->self == server) return link.connection;
  }
  return {};
}

std::string_view Servers::machine_of(ServerId server) const {
  for (const Link& link : links_) {
    if (link.directory && link.directory->self == server) return link.directory->machine;
  }
  return {};
}

bool Servers::is_open(wire::ConnectionId connection) const {
  return connection && std::ranges::count(links_, connection, &Link::connection) != 0;
}

std::vector<ServerId> Servers::for_readers() const {
  const wire::Directory* newest = newest_directory();
  std::vector<ServerId> ids;
  for (const wire::ServerAddress& member : members_) ids.push_back(member.id);
  std::ranges::stable_sort(ids, {}, [&](ServerId id) {
    const std::optional<Duration> trip = transport_.dial_trip(connection_to(id));
    return std::pair(trip ? *trip / kAnotherSite : INT64_MAX, newest != nullptr && newest->leader == id);
  });
  return ids;
}

Servers::Link* Servers::find(wire::ConnectionId connection) {
  const auto link = std::find_if(links_.begin(), links_.end(),
                                 [&](const Link& each) { return each.connection == connection; });
  return link == links_.end() ? nullptr : &*link;
}

const wire::Directory* Servers::newest_directory() const {
  const auto rank = [](const wire::Directory& directory) {
    return std::pair(rank_of(directory), directory.self == directory.leader);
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

// Without a leader nobody's list is known to be the latest, so all count.
std::vector<wire::ServerAddress> Servers::named(
    std::vector<wire::ServerAddress> wire::Directory::*list) const {
  if (const wire::Directory* newest = newest_directory()) return newest->*list;
  std::vector<wire::ServerAddress> all;
  for (const Link& link : links_) {
    if (link.directory) std::ranges::copy(*link.directory.*list, std::back_inserter(all));
  }
  return all;
}

bool Servers::is_in_step(const Link& link) const {
  return link.directory && link.directory->leader && rank_of(*link.directory) == rank_of(*newest_directory());
}

// A connection outlives the truth of the name that was dialled. So if a member's link stays out of step, its
// name is looked up again.
Instant Servers::review(Instant now, wire::ConnectionId in_use) {
  if (auto members = named(&wire::Directory::servers); !members.empty()) {
    members_ = std::move(members);
    arbiters_ = named(&wire::Directory::arbiters);
  }
  const bool has_leader = newest_directory() != nullptr;
  const bool looks_up = now >= next_look_up_;
  if (looks_up) next_look_up_ = now + kAstrayPatience;
  bool is_settled = true;
  for (Link& link : links_) {
    const auto member = std::ranges::find(members_, link.server.id, &wire::ServerAddress::id);
    const bool answers = link.directory && link.directory->self == link.server.id;
    if (member == members_.end() || (answers && (is_in_step(link) || !has_leader))) {
      link.astray_since = kNever;
      if (member != members_.end() && has_leader && link.stands_for.empty())
        link.stands_for = member->address;
      continue;
    }
    is_settled = false;
    link.astray_since = std::min(link.astray_since, now);
    if (looks_up && link.directory && link.connection != in_use && link.astray_since <= now - kAstrayPatience)
      redial(now, link.connection, "what answers there is not that server, or does not follow the leader");
  }
  follow_membership(now, in_use);
  return is_settled ? kNever : next_look_up_;
}

// Whether a configured address makes it needless to dial the member's own.
bool Servers::stands_in(Instant now, const Link& link, const wire::ServerAddress& member) {
  if (!link.configured || link.server.id != member.id) return false;
  if (link.server.address == member.address) return true;
  if (link.astray_since <= now - kAstrayPatience) return false;
  return link.stands_for.empty() || link.stands_for == member.address;
}

void Servers::follow_membership(Instant now, wire::ConnectionId in_use) {
  std::vector<wire::ServerAddress> wanted = members_;
  if (wanted.empty()) return;
  if (is_stranded_) wanted.insert(wanted.end(), arbiters_.begin(), arbiters_.end());
  const bool is_sure = newest_directory() != nullptr;
  std::erase_if(wanted, [&](const wire::ServerAddress& member) {
    return std::ranges::any_of(links_, [&](const Link& link) { return stands_in(now, link, member); });
  });
  // The list may be a hung server's. So it overrules no server of a later term, nor of its own unless it
  // leads.
  const consensus::Rank of_list = is_sure ? rank_of(*newest_directory()) : consensus::Rank{};
  const bool is_leaders = is_sure && newest_directory()->self == newest_directory()->leader;
  const auto may_know_better = [&](const Link& link) {
    return link.directory &&
           (is_leaders ? rank_of(*link.directory) > of_list : rank_of(*link.directory) >= of_list);
  };
  std::erase_if(links_, [&](const Link& link) {
    const bool keep = link.configured || !is_sure || may_know_better(link) ||
                      (in_use && link.connection == in_use) || std::ranges::count(wanted, link.server) > 0;
    if (keep) return false;
    if (link.connection) transport_.close(link.connection);
    for (const wire::ConnectionId spare : link.spares) transport_.close(spare);
    return true;
  });
  for (const wire::ServerAddress& member : wanted) {
    if (std::ranges::count(links_, member, &Link::server) == 0) links_.push_back({.server = member});
  }
}

}  // namespace larch::agent
