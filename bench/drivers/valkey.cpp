#include <fmt/core.h>

#include "bench/terminal.h"
#include "driver.h"
#include "stream.h"

namespace larch::peers {
namespace {

using Strings = std::vector<std::string>;  // A reply, flattened. A null adds nothing.

class ValkeyLink : public Stream {
 public:
  using Stream::Stream;

  Pending<Strings> command(std::initializer_list<std::string_view> words) {
    std::string request = fmt::format("*{}\r\n", words.size());
    for (const std::string_view word : words)
      fmt::format_to(std::back_inserter(request), "${}\r\n{}\r\n", word.size(), word);
    send(request);
    return replies_.expect();
  }
  // Until the writes so far are on disk here and on one replica. WAITAOF alone would wait for the replica's
  // next periodic report; WAIT asks for one at once.
  Pending<Strings> make_durable() {
    command({"WAIT", "1", "0"});
    return command({"WAITAOF", "1", "1", "0"});
  }

 private:
  size_t consume(std::string_view input) override {
    Strings strings;
    size_t at = 0;
    for (int64_t values_left = 1; values_left > 0; --values_left) {
      const size_t end = input.find("\r\n", at);
      if (end == std::string_view::npos) return 0;
      const char type = input[at];
      const std::string_view line = input.substr(at + 1, end - at - 1);
      const int64_t count = bench::leading_number(line);
      at = end + 2;
      if (type == '-') throw std::runtime_error(fmt::format("Valkey: {}", line));
      if (type == '*') values_left += std::max<int64_t>(count, 0);
      if (type == '+' || type == ':') strings.emplace_back(line);
      if (type == '$' && count >= 0) {
        if (input.size() < at + count + 2) return 0;
        strings.emplace_back(input.substr(at, count));
        at += count + 2;
      }
    }
    replies_.deliver(std::move(strings));
    return at;
  }

  AnswerQueue<Strings> replies_;
};

// The sorted set that lists a key: one for each record, such as a patient.
std::string list_of(std::string_view key) {
  return "list:" + std::string(key.substr(0, key.find('\0', key.find('\0') + 1)));
}

// A string for each node. Waiting for durability blocks a connection, so each serves one request at a time.
class ValkeyDriver : public OrderedDriver {
 public:
  ValkeyDriver(net::Loop& loop, const Site& site) : OrderedDriver(loop) {
    for (int link = 0; link < site.links; ++link)
      pool_.add(std::make_unique<ValkeyLink>(loop, site.ports[0]));
  }

  Task<std::optional<std::string>> get(Key key) override {
    Strings reply = co_await ask("GET", key.bytes);
    if (reply.empty()) co_return std::nullopt;
    co_return std::move(reply[0]);
  }
  Task<> set(Key key, std::string value) override { return change(Set{std::move(key), std::move(value)}); }
  Task<std::string> increment(Key key) override { return write(Increment{std::move(key)}); }
  Task<> kill(Key key) override { return change(Kill{std::move(key)}); }

  Task<> load(std::vector<Update> updates) override {
    ValkeyLink* link = co_await pool_.borrow();
    for (const Update& update : updates) queue(*link, update);
    co_await link->make_durable();
    pool_.give_back(link);
  }

  // Locks aren't waited for on the replicas, which flatters Valkey: a failover may lose one.
  Task<Release> lock(Key name, std::optional<Duration> timeout) override {
    const std::string key = "lock:" + name.bytes;
    const std::function<Task<bool>()> claim = [&]() -> Task<bool> {
      const Strings reply = co_await ask("SET", key, "", "NX");
      co_return !reply.empty();
    };
    const bool granted = co_await keep_trying(timeout, claim);
    if (!granted) co_return nullptr;
    co_return [this, key]() -> Task<> { co_await ask("DEL", key); };
  }

 private:
  Task<Strings> first_keys(Span span, int limit) override {
    co_return co_await ask("ZRANGEBYLEX", list_of(span.begin), "[" + span.begin, "(" + span.end, "LIMIT", "0",
                           std::to_string(limit));
  }
  Task<Strings> last_key(Span span) override {
    co_return co_await ask("ZREVRANGEBYLEX", list_of(span.begin), "(" + span.end, "[" + span.begin, "LIMIT",
                           "0", "1");
  }

  template <class... Words>
  Task<Strings> ask(Words... words) {
    ValkeyLink* link = co_await pool_.borrow();
    const Pending<Strings> asked = link->command({words...});
    Strings reply = co_await asked;
    pool_.give_back(link);
    co_return reply;
  }

  static void queue(ValkeyLink& link, const Update& update) {
    const std::string& key = key_of(update).bytes;
    if (std::holds_alternative<Kill>(update)) {
      link.command({"DEL", key});
      link.command({"ZREM", list_of(key), key});
      return;
    }
    const auto* set = std::get_if<Set>(&update);
    set != nullptr ? link.command({"SET", key, set->value}) : link.command({"INCR", key});
    link.command({"ZADD", list_of(key), "0", key});
  }

  Task<std::string> write(Update update) {
    ValkeyLink* link = co_await pool_.borrow();
    link->command({"MULTI"});
    queue(*link, update);
    const Pending<Strings> done = link->command({"EXEC"});
    co_await link->make_durable();
    pool_.give_back(link);
    const Strings replies = co_await done;
    co_return replies.at(0);
  }

  Task<> change(Update update) { co_await write(std::move(update)); }

  Pool<ValkeyLink> pool_;
};

}  // namespace

std::unique_ptr<Driver> valkey_driver(net::Loop& loop, const Site& site) {
  return std::make_unique<ValkeyDriver>(loop, site);
}

}  // namespace larch::peers
