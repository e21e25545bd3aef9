#pragma once

#include <memory>
#include <vector>

#include "bench/target.h"
#include "bench/task.h"
#include "net/loop.h"
#include "pending.h"

namespace larch::peers {

using bench::Task;

// Where one thread's connections go.
struct Site {
  std::vector<uint16_t> ports;  // The leader's first.
  int links = 1;                // Connections of each thread, which its sessions share.
  int thread = 0;

  uint16_t port_of(int link) const { return ports[(thread * links + link) % ports.size()]; }
};

// The primitives that the serial workloads use, in one peer's terms. Each is as cheap as that peer allows for
// what the workloads do, and no more general: a kill is of a leaf, a counter counts from nothing by one, and
// a lock is exclusive and covers one name.
class Driver : public bench::Connection, private net::Loop::Poller {
 public:
  // Frees a lock.
  using Release = std::function<Task<>()>;

  explicit Driver(net::Loop& loop) : loop_(loop) { loop_.add(*this); }
  ~Driver() override { loop_.remove(*this); }

  std::unique_ptr<AsyncSession> open() override;
  net::Loop& loop() { return loop_; }
  // Calls back later in this turn of the loop, since the caller may destroy its session.
  void answer(Callback done, Result result) { answers_.emplace_back(std::move(done), std::move(result)); }

  virtual Task<std::optional<std::string>> get(Key key) = 0;
  virtual Task<uint64_t> data(Key key) = 0;
  virtual Task<Key> order(Order order) = 0;
  virtual Task<> set(Key key, std::string value) = 0;
  virtual Task<std::string> increment(Key key) = 0;
  virtual Task<> kill(Key key) = 0;
  // Only sets. A node that is set to 1 may be a counter.
  virtual Task<> load(std::vector<Update> updates) = 0;
  // Sends sets, and last perhaps an increment, without waiting in between. Returns the increment's sum. By
  // default they take effect in any order, which flatters the peer.
  virtual Task<std::string> pipeline(std::vector<Update> updates);
  // Empty if the time ran out.
  virtual Task<Release> lock(Key name, std::optional<Duration> timeout) = 0;

 protected:
  // For a peer that can't wait for a lock with a time limit.
  Task<bool> keep_trying(std::optional<Duration> timeout, std::function<Task<bool>()> attempt);

 private:
  Instant poll(Instant now) override;

  net::Loop& loop_;
  std::vector<std::pair<Callback, Result>> answers_;
};

// For a peer that keeps keys in byte order, which for Larch's encoded keys is collation order.
class OrderedDriver : public Driver {
 public:
  using Driver::Driver;
  Task<uint64_t> data(Key key) override;
  Task<Key> order(Order order) override;

 protected:
  // The first keys of the span, or its last one.
  virtual Task<std::vector<std::string>> first_keys(Span span, int limit) = 0;
  virtual Task<std::vector<std::string>> last_key(Span span) = 0;
};

// In ZooKeeper and etcd a counter holds this, and its count is its version. That makes an increment one blind
// write, which flatters them: a general counter would need a loop of compare and swap.
inline constexpr std::string_view kCounterMark = "+";

std::unique_ptr<Driver> zookeeper_driver(net::Loop& loop, const Site& site);
std::unique_ptr<Driver> postgres_driver(net::Loop& loop, const Site& site);
std::unique_ptr<Driver> etcd_driver(net::Loop& loop, const Site& site);
std::unique_ptr<Driver> valkey_driver(net::Loop& loop, const Site& site);

}  // namespace larch::peers
