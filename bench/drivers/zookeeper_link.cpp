#include "zookeeper_link.h"

namespace larch::peers {
namespace {

enum Operation : int32_t {
  kCreate = 1,
  kDelete = 2,
  kExists = 3,
  kGetData = 4,
  kSetData = 5,
  kGetChildren = 8,
  kSync = 9,
  kPing = 11,
  kMulti = 14,
};

constexpr int32_t kEventCall = -1;
constexpr int32_t kPingCall = -2;
constexpr int32_t kAnyVersion = -1;
constexpr int32_t kSessionTimeoutMs = 40000;
constexpr Duration kPingPeriod = 10s;

void put_create(ByteWriter& body, std::string_view path, std::string_view value, ZookeeperLink::Kind kind) {
  constexpr int32_t kAllRights = 31;
  body.sized(path).sized(value).put<int32_t>(1).put(kAllRights).sized("world").sized("anyone").put(kind);
}

}  // namespace

ZookeeperLink::Stat ZookeeperLink::Stat::read(ByteReader reader) {
  Stat stat;
  reader.take(4 * sizeof(int64_t));  // When it was made and changed.
  stat.version = reader.get<int32_t>();
  reader.take(2 * sizeof(int32_t) + sizeof(int64_t));  // Other versions, and its owner.
  stat.value_bytes = reader.get<int32_t>();
  stat.children = reader.get<int32_t>();
  return stat;
}

ZookeeperLink::ZookeeperLink(net::Loop& loop, uint16_t port) : Stream(loop, port) {
  // The protocol's version, the last transaction seen, the timeout, and no session or password yet.
  ByteWriter hello;
  hello.put<int32_t>(0).put<int64_t>(0).put(kSessionTimeoutMs).put<int64_t>(0).sized(std::string(16, '\0'));
  send(ByteWriter().sized(hello.bytes).bytes);
  loop.every(kPingPeriod,
             [this] { send(ByteWriter().sized(ByteWriter().put(kPingCall).put(kPing).bytes).bytes); });
}

Pending<ZookeeperLink::Reply> ZookeeperLink::call(int32_t operation, const ByteWriter& body) {
  const auto size = static_cast<int32_t>(2 * sizeof(int32_t) + body.bytes.size());
  for (const std::string& bytes :
       {ByteWriter().put(size).put(++last_call_).put(operation).bytes, body.bytes}) {
    if (greeted_) {
      send(bytes);
    } else {
      held_back_ += bytes;
    }
  }
  return replies_.expect();
}

void ZookeeperLink::sync() { call(kSync, ByteWriter().sized("/")); }

Pending<ZookeeperLink::Reply> ZookeeperLink::get_data(std::string_view path, bool watch) {
  return call(kGetData, ByteWriter().sized(path).put(watch));
}

Pending<ZookeeperLink::Reply> ZookeeperLink::exists(std::string_view path) {
  return call(kExists, ByteWriter().sized(path).put(false));
}

Pending<ZookeeperLink::Reply> ZookeeperLink::get_children(std::string_view path) {
  return call(kGetChildren, ByteWriter().sized(path).put(false));
}

Pending<ZookeeperLink::Reply> ZookeeperLink::create(std::string_view path, std::string_view value,
                                                    Kind kind) {
  ByteWriter body;
  put_create(body, path, value, kind);
  return call(kCreate, body);
}

Pending<ZookeeperLink::Reply> ZookeeperLink::create_all(const Nodes& nodes) {
  // Each step has an operation, whether it is the end, and an error code that a request leaves at -1.
  ByteWriter body;
  for (const auto& [path, value] : nodes) {
    put_create(body.put(kCreate).put(false).put<int32_t>(-1), path, value, Kind::persistent);
  }
  return call(kMulti, body.put<int32_t>(-1).put(true).put<int32_t>(-1));
}

Pending<ZookeeperLink::Reply> ZookeeperLink::set_data(std::string_view path, std::string_view value) {
  return call(kSetData, ByteWriter().sized(path).sized(value).put(kAnyVersion));
}

Pending<ZookeeperLink::Reply> ZookeeperLink::remove(std::string_view path) {
  return call(kDelete, ByteWriter().sized(path).put(kAnyVersion));
}

size_t ZookeeperLink::consume(std::string_view input) {
  if (input.size() < sizeof(uint32_t)) return 0;
  const size_t size = sizeof(uint32_t) + ByteReader(input).get<uint32_t>();
  if (input.size() < size) return 0;
  if (!std::exchange(greeted_, true)) {
    send(std::exchange(held_back_, {}));
    return size;
  }
  ByteReader message(ByteReader(input).sized());
  const auto answered = message.get<int32_t>();
  message.get<int64_t>();  // The transaction's id.
  const auto outcome = message.get<Outcome>();
  if (outcome != Outcome::ok && outcome != Outcome::no_node && outcome != Outcome::node_exists) {
    throw std::runtime_error("ZooKeeper's error " + std::to_string(static_cast<int32_t>(outcome)));
  }
  if (answered == kEventCall) {
    message.take(2 * sizeof(int32_t));  // The event's type and the session's state.
    const std::string_view path = message.sized();
    for (auto watch = watches_.find(path); watch != watches_.end(); watch = watches_.find(path)) {
      watches_.extract(watch).mapped().fulfil(true);
    }
  } else if (answered != kPingCall) {
    replies_.deliver({outcome, std::string(message.rest())});
  }
  return size;
}

}  // namespace larch::peers
