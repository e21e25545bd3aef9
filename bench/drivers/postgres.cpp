#include <algorithm>

#include "bytes.h"
#include "driver.h"
#include "stream.h"

namespace larch::peers {
namespace {

using Rows = std::vector<std::string>;  // Of one column.

constexpr int kMostLockingLinks = 8;

enum Statement : uint8_t {
  kGet,
  kFirst,
  kFirstTwo,
  kLast,
  kSet,
  kIncrement,
  kKill,
  kClaim,
  kDisclaim,
  kLock,
  kUnlock
};

constexpr std::array kStatements = {
    "select value from nodes where key = $1",
    "select key from nodes where key >= $1 and key < $2 order by key limit 1",
    "select key from nodes where key >= $1 and key < $2 order by key limit 2",
    "select key from nodes where key >= $1 and key < $2 order by key desc limit 1",
    "insert into nodes values ($1, $2) on conflict (key) do update set value = excluded.value",
    ("insert into nodes values ($1, '1') on conflict (key) do update "
     "set value = convert_to((convert_from(nodes.value, 'utf8')::bigint + 1)::text, 'utf8') returning value"),
    "delete from nodes where key = $1",
    "insert into locks values ($1) on conflict do nothing returning name",
    "delete from locks where name = $1",
    "select pg_advisory_lock($1::bigint)",
    "select pg_advisory_unlock($1::bigint)",
};

// One backend, spoken to in the extended protocol with prepared statements and binary values.
class PostgresLink : public Stream {
 public:
  PostgresLink(net::Loop& loop, uint16_t port) : Stream(loop, port) {
    constexpr int32_t kProtocol = 3 << 16;
    send_sized(ByteWriter().put(kProtocol).terminated("user").terminated("postgres").terminated(""));
    results_.expect();
    for (size_t statement = 0; statement < kStatements.size(); ++statement) {
      message('P', ByteWriter()
                       .terminated(std::to_string(statement))
                       .terminated(kStatements[statement])
                       .put<int16_t>(0));
    }
    commit();
  }

  void execute(Statement statement, std::initializer_list<std::string_view> arguments) {
    constexpr int32_t kAllBinary = 1 << 16 | 1;  // One format code, for every value.
    ByteWriter bind;
    bind.terminated("")
        .terminated(std::to_string(statement))
        .put(kAllBinary)
        .put(static_cast<int16_t>(arguments.size()));
    for (const std::string_view argument : arguments) bind.sized(argument);
    message('B', bind.put(kAllBinary));
    message('E', ByteWriter().terminated("").put<int32_t>(0));
  }
  Pending<Rows> commit() {
    message('S', {});
    return results_.expect();
  }
  Pending<Rows> run(Statement statement, std::string_view argument) {
    execute(statement, {argument});
    return commit();
  }

 private:
  void send_sized(const ByteWriter& body) {
    send(ByteWriter().put(static_cast<int32_t>(sizeof(int32_t) + body.bytes.size())).bytes);
    send(body.bytes);
  }
  void message(char type, const ByteWriter& body) {
    send({&type, 1});
    send_sized(body);
  }

  size_t consume(std::string_view input) override {
    constexpr size_t kHeader = 5;
    if (input.size() < kHeader) return 0;
    const size_t size = 1 + ByteReader(input.substr(1)).get<uint32_t>();
    if (input.size() < size) return 0;
    const std::string_view body = input.substr(kHeader, size - kHeader);
    if (input[0] == 'D') rows_.emplace_back(ByteReader(body.substr(sizeof(int16_t))).sized());
    if (input[0] == 'Z') results_.deliver(std::exchange(rows_, {}));
    if (input[0] == 'E') {
      std::string error(body);
      std::replace(error.begin(), error.end(), '\0', ' ');
      throw std::runtime_error("PostgreSQL: " + error);
    }
    return size;
  }

  Rows rows_;
  AnswerQueue<Rows> results_;
};

// One table of keys and values on the primary, behind a pool of connections.
class PostgresDriver : public OrderedDriver {
 public:
  PostgresDriver(net::Loop& loop, const Site& site) : OrderedDriver(loop) {
    for (int link = 0; link < site.links; ++link) {
      pool_.add(std::make_unique<PostgresLink>(loop, site.ports[0]));
      if (link < kMostLockingLinks) short_lock_pool_.add(std::make_unique<PostgresLink>(loop, site.ports[0]));
    }
  }

  Task<std::optional<std::string>> get(Key key) override {
    Rows rows = co_await run(kGet, key.bytes);
    if (rows.empty()) co_return std::nullopt;
    co_return std::move(rows[0]);
  }
  Task<> set(Key key, std::string value) override { co_await run(kSet, key.bytes, value); }
  Task<std::string> increment(Key key) override {
    const Rows rows = co_await run(kIncrement, key.bytes);
    co_return rows.at(0);
  }
  Task<> kill(Key key) override { co_await run(kKill, key.bytes); }

  // One transaction, in one round trip.
  Task<std::string> pipeline(std::vector<Update> updates) override {
    PostgresLink* link = co_await pool_.borrow();
    for (const Update& update : updates) {
      const auto* set = std::get_if<Set>(&update);
      if (set != nullptr) link->execute(kSet, {set->key.bytes, set->value});
      if (set == nullptr) link->execute(kIncrement, {key_of(update).bytes});
    }
    const Rows sums = co_await link->commit();
    pool_.give_back(link);
    co_return sums.empty() ? "" : sums.front();
  }

  Task<> load(std::vector<Update> updates) override {
    PostgresLink* link = co_await pool_.borrow();
    for (const Update& update : updates)
      link->execute(kSet, {key_of(update).bytes, std::get<Set>(update).value});
    co_await link->commit();
    pool_.give_back(link);
  }

  // A short lock is an advisory one, which flatters PostgreSQL: it isn't replicated, so a failover loses it.
  // That would tie up a backend while a person thinks, so a lock with a time limit is a row.
  Task<Release> lock(Key name, std::optional<Duration> timeout) override {
    if (timeout) {
      const std::function<Task<bool>()> claim = [&]() -> Task<bool> {
        const Rows claimed = co_await run(kClaim, name.bytes);
        co_return !claimed.empty();
      };
      const bool granted = co_await keep_trying(timeout, claim);
      if (!granted) co_return nullptr;
      co_return [this, name]() -> Task<> { co_await run(kDisclaim, name.bytes); };
    }
    const std::string number = ByteWriter().put(std::hash<std::string>()(name.bytes)).bytes;
    PostgresLink* link = co_await short_lock_pool_.borrow();
    co_await link->run(kLock, number);
    co_return [this, link, number]() -> Task<> {
      co_await link->run(kUnlock, number);
      short_lock_pool_.give_back(link);
    };
  }

 private:
  Task<Rows> first_keys(Span span, int limit) override {
    co_return co_await run(limit == 1 ? kFirst : kFirstTwo, span.begin, span.end);
  }
  Task<Rows> last_key(Span span) override { co_return co_await run(kLast, span.begin, span.end); }

  template <class... Arguments>
  Task<Rows> run(Statement statement, const Arguments&... arguments) {
    PostgresLink* link = co_await pool_.borrow();
    link->execute(statement, {arguments...});
    Rows rows = co_await link->commit();
    pool_.give_back(link);
    co_return rows;
  }

  Pool<PostgresLink> pool_;
  Pool<PostgresLink> short_lock_pool_;  // Apart, so that waiters never starve the holder of a connection.
};

}  // namespace

std::unique_ptr<Driver> postgres_driver(net::Loop& loop, const Site& site) {
  return std::make_unique<PostgresDriver>(loop, site);
}

}  // namespace larch::peers
