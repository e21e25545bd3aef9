#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "driver.h"
#include "zookeeper_link.h"

namespace larch::peers {
namespace {

using Link = ZookeeperLink;
using Reply = Link::Reply;

std::string path_of(const Key& key) {
  std::string path = "/" + std::string(key.name());
  for (const std::string& subscript : key.subscripts()) path.append("/").append(subscript);
  return path;
}

// From the root down.
std::vector<std::string> ancestors_of(const std::string& path) {
  std::vector<std::string> ancestors;
  for (size_t slash = path.find('/', 1); slash != std::string::npos; slash = path.find('/', slash + 1)) {
    ancestors.push_back(path.substr(0, slash));
  }
  return ancestors;
}

// The path without its record numbers, which stands for the line of a program that writes there.
std::string shape_of(const std::string& path) {
  std::string shape = path;
  std::erase_if(shape, [](char letter) { return letter >= '0' && letter <= '9'; });
  if (path.ends_with("/0")) shape += '0';
  return shape;
}

std::vector<std::string_view> names_in(const Reply& children) {
  std::vector<std::string_view> names;
  if (!children.ok()) return names;
  ByteReader reader(children.body);
  for (auto left = reader.get<int32_t>(); left > 0; --left) names.push_back(reader.sized());
  return names;
}

// A znode for each node. A read sees every acknowledged write while the leader stays the same: either every
// link is to the leader, or each read follows a sync.
class ZookeeperDriver : public Driver {
 public:
  ZookeeperDriver(net::Loop& loop, const Site& site) : Driver(loop), must_sync_(site.ports.size() > 1) {
    for (int link = 0; link < site.links; ++link)
      links_.push_back(std::make_unique<Link>(loop, site.port_of(link)));
  }

  Task<std::optional<std::string>> get(Key key) override {
    const Reply reply = co_await reading_link().get_data(path_of(key));
    if (!reply.ok()) co_return std::nullopt;
    ByteReader reader(reply.body);
    const std::string_view value = reader.sized();
    co_return value == kCounterMark ? std::to_string(Link::Stat::read(reader).version) : std::string(value);
  }

  Task<uint64_t> data(Key key) override {
    const Reply reply = co_await reading_link().exists(path_of(key));
    if (!reply.ok()) co_return 0;
    const auto stat = Link::Stat::read(ByteReader(reply.body));
    co_return (stat.value_bytes > 0 ? 1 : 0) + (stat.children > 0 ? 10 : 0);
  }

  // Lists all the siblings, which is cheap here: the workloads step through no more than 250.
  Task<Key> order(Order order) override {
    const Key parent = order.key.parent();
    const bool from_the_edge = order.key.last_subscript().empty();
    const Reply reply = co_await reading_link().get_children(path_of(parent));
    const auto before = [&](const Key& left, const Key& right) {
      return order.reverse ? right < left : left < right;
    };
    Key nearest;
    for (const std::string_view name : names_in(reply)) {
      Key sibling = parent.child(name);
      if ((from_the_edge || before(order.key, sibling)) && (nearest.empty() || before(sibling, nearest))) {
        nearest = std::move(sibling);
      }
    }
    co_return nearest;
  }

  Task<> set(Key key, std::string value) override { co_await write(path_of(key), std::move(value)); }

  Task<std::string> increment(Key key) override {
    const Reply reply = co_await write(path_of(key), std::string(kCounterMark));
    co_return std::to_string(Link::Stat::read(ByteReader(reply.body)).version);
  }

  Task<> kill(Key key) override { co_await any_link().remove(path_of(key)); }

  Task<> load(std::vector<Update> updates) override {
    Link& link = any_link();
    std::set<std::string> made;
    Link::Nodes nodes;
    for (const Update& update : updates) {
      nodes.emplace_back(path_of(key_of(update)), std::get<Set>(update).value);
      for (const std::string& ancestor : ancestors_of(nodes.back().first)) {
        if (made.insert(ancestor).second) link.create(ancestor, "");
      }
    }
    Pending<Reply> last = link.create_all(nodes);
    for (const auto& [path, value] : nodes) {
      if (value == "1") last = link.set_data(path, value);  // Versions start at 0.
    }
    co_await last;
  }

  // The standard queue of ephemeral sequential znodes, with its calls pipelined into one round trip.
  Task<Release> lock(Key name, std::optional<Duration> timeout) override {
    const Instant deadline = timeout ? BootClock::now() + *timeout : kNever;
    Link& link = any_link();
    const std::string queue = fmt::format("/lock-{}-{}", name.name(), fmt::join(name.subscripts(), "-"));
    if (lock_queues_.insert(queue).second) link.create(queue, "");
    const Pending<Reply> joined = link.create(queue + "/", "", Link::Kind::ephemeral_sequential);
    Reply listed = co_await link.get_children(queue);
    const Reply place = co_await joined;
    if (!place.ok()) {
      // Another link's request to make the queue is still on its way.
      lock_queues_.erase(queue);
      co_return co_await lock(name, timeout);
    }
    const std::string own(ByteReader(place.body).sized());
    const Release release = [this, own]() -> Task<> { co_await any_link().remove(own); };

    for (;;) {
      std::string ahead;
      for (const std::string_view waiter : names_in(listed)) {
        const std::string path = fmt::format("{}/{}", queue, waiter);
        if (path < own) ahead = std::max(ahead, path);
      }
      if (ahead.empty()) co_return release;
      const bool gone = co_await wait_until_gone(link, ahead, deadline);
      if (!gone) break;
      // Where nobody gives up, the one ahead can only have left by holding the lock.
      if (!timeout) co_return release;
      listed = co_await link.get_children(queue);
    }
    co_await release();
    co_return nullptr;
  }

 private:
  Link& any_link() {
    for (const auto& link : links_) {
      if (link->idle()) return *link;
    }
    return *links_[++last_link_ % links_.size()];
  }

  Link& reading_link() {
    Link& link = any_link();
    if (must_sync_) link.sync();
    return link;
  }

  // ZooKeeper has no upsert. A programmer would know which znodes a write has to create, so this learns that
  // for each shape of path, and nearly every write takes one round trip and no wasted call.
  Task<Reply> write(std::string path, std::string value) {
    size_t& missing = missing_levels_[shape_of(path)];
    std::vector<std::string> levels;
    for (size_t creates = missing;; creates = levels.size()) {
      Link& link = any_link();
      if (creates > 0 && levels.empty()) (levels = ancestors_of(path)).push_back(path);
      std::vector<Pending<Reply>> calls;
      for (size_t level = levels.size() - creates; level < levels.size(); ++level) {
        calls.push_back(
            link.create(levels[level], level + 1 == levels.size() ? std::string_view(value) : ""));
      }
      if (creates == 0 || value == kCounterMark) calls.push_back(link.set_data(path, value));
      size_t created = 0;
      Reply reply;
      for (size_t call = 0; call < calls.size(); ++call) {
        reply = co_await calls[call];
        if (call < creates && reply.ok()) ++created;
      }
      if (reply.outcome == Link::Outcome::node_exists) reply = co_await link.set_data(path, value);
      if (reply.ok()) {
        missing = created;
        co_return reply;
      }
      (levels = ancestors_of(path)).push_back(path);
    }
  }

  Task<bool> wait_until_gone(Link& link, std::string path, Instant deadline) {
    const Instant now = BootClock::now();
    if (now >= deadline) co_return false;
    const Pending<bool> gone;
    const Reply watched = co_await link.get_data(path, true);
    if (!watched.ok()) co_return true;
    link.on_event(path, gone);
    if (deadline != kNever) loop().after(deadline - now, [gone] { gone.fulfil(false); });
    co_return co_await gone;
  }

  bool must_sync_;
  std::vector<std::unique_ptr<Link>> links_;
  size_t last_link_ = 0;
  std::unordered_map<std::string, size_t> missing_levels_;  // By shape.
  std::unordered_set<std::string> lock_queues_;             // That this thread has made.
};

}  // namespace

std::unique_ptr<Driver> zookeeper_driver(net::Loop& loop, const Site& site) {
  return std::make_unique<ZookeeperDriver>(loop, site);
}

}  // namespace larch::peers
