#pragma once

#include <map>

#include "bytes.h"
#include "pending.h"
#include "stream.h"

namespace larch::peers {

// One ZooKeeper session. It answers in the order of the calls, so several may be sent before one is awaited.
class ZookeeperLink : public Stream {
 public:
  enum class Outcome : int32_t { ok = 0, no_node = -101, node_exists = -110 };
  enum class Kind : int32_t { persistent = 0, ephemeral_sequential = 3 };
  struct Reply {
    Outcome outcome;
    std::string body;

    bool ok() const { return outcome == Outcome::ok; }
  };
  struct Stat {
    int32_t version = 0;
    int32_t value_bytes = 0;
    int32_t children = 0;

    static Stat read(ByteReader reader);
  };
  using Nodes = std::vector<std::pair<std::string, std::string>>;  // Paths and values.

  ZookeeperLink(net::Loop& loop, uint16_t port);

  bool idle() const { return replies_.empty(); }

  // Has a follower catch up with the leader before it answers the next call.
  void sync();
  Pending<Reply> get_data(std::string_view path, bool watch = false);
  Pending<Reply> exists(std::string_view path);
  Pending<Reply> get_children(std::string_view path);
  Pending<Reply> create(std::string_view path, std::string_view value, Kind kind = Kind::persistent);
  Pending<Reply> create_all(const Nodes& nodes);
  Pending<Reply> set_data(std::string_view path, std::string_view value);
  Pending<Reply> remove(std::string_view path);
  // Fulfilled with true when a watch on that path fires.
  void on_event(const std::string& path, const Pending<bool>& fired) { watches_.emplace(path, fired); }

 private:
  Pending<Reply> call(int32_t operation, const ByteWriter& body);
  size_t consume(std::string_view input) override;

  bool greeted_ = false;
  std::string held_back_;  // Calls made before the greeting.
  int32_t last_call_ = 0;
  AnswerQueue<Reply> replies_;
  std::multimap<std::string, Pending<bool>, std::less<>> watches_;
};

}  // namespace larch::peers
