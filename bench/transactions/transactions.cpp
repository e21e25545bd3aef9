// Times transactions on a running cluster: transactions_bench WORKLOAD SOCKET...
// Except for transfers, it builds the requests itself, so that it can turn claims and their parts off. Each
// workload checks its data.

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "base/check.h"
#include "client/client.h"
#include "client/reads/read_set.h"
#include "support/whole_runs.h"

namespace larch {
namespace {

constexpr Duration kRun = 5s;

double milliseconds(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

class Waits {
 public:
  void add(Duration wait) {
    const std::lock_guard lock(mutex_);
    all_.push_back(wait);
  }
  size_t size() const { return all_.size(); }
  std::string summary() {
    std::ranges::sort(all_);
    return fmt::format("p50 {:.2f} ms, p99 {:.2f}, longest {:.2f}", milliseconds(all_.at(all_.size() / 2)),
                       milliseconds(all_.at(all_.size() * 99 / 100)), milliseconds(all_.back()));
  }

 private:
  std::mutex mutex_;
  std::vector<Duration> all_;
};

template <class Work>
void timed(Waits& waits, const Work& work) {
  const Instant start = BootClock::now();
  work();
  waits.add(BootClock::now() - start);
}

enum class Claims { none, committed, all };

class Try {
 public:
  explicit Try(Session& session) : session_(session) {}

  Result read(const Read& read) {
    const Result* brought = reads_.brought(read);
    Result answer = brought != nullptr ? *brought : session_.read(read);
    LARCH_CHECK(answer.ok());
    reads_.add(read, answer);
    return answer;
  }
  int64_t number(const Key& key) { return std::stoll(read(Get{key}).value.value_or("0")); }

  bool commit(Commit commit) {
    reads_.describe(commit, [this](const Provenance& provenance) { return session_.restamp(provenance); });
    std::vector<Call> calls;
    for (Command& request : in_parts(std::move(commit))) calls.emplace_back(std::move(request));
    const Result result = calls.size() == 1 ? session_.execute(std::get<Command>(std::move(calls.front())))
                                            : session_.pipeline(std::move(calls)).back();
    LARCH_CHECK(result.ok() || result.status == Status::conflict);
    return result.ok();
  }

  // Returns how many tries it took.
  template <class Work>
  size_t until_committed(Claims claims, const Work& work) {
    for (size_t tries = 1;; ++tries) {
      const std::vector<Update> updates = work();
      if (commit({.updates = updates})) return tries;
      Claim claim = reads_.next_try(updates, 1ms);
      claim.takes_uncommitted &= claims == Claims::all;
      if (claims != Claims::none) reads_.on_claimed(session_.read(std::move(claim)));
    }
  }

 private:
  Session& session_;
  client::ReadSet reads_;
};

using Clients = std::vector<Client>;

template <class Work>
void in_threads(Clients& clients, size_t count, const Work& work) {
  std::vector<std::jthread> threads;
  const Instant end = BootClock::now() + kRun;
  for (size_t number = 0; number < count; ++number) {
    threads.emplace_back([&work, end, session = clients[number % clients.size()].open(), number]() mutable {
      std::mt19937_64 random(number);
      while (BootClock::now() < end) work(session, random);
    });
  }
}

// 1,000 reads of a cached dictionary, 50 writes and 5 locks. With `recalls`, another machine caches the
// chart.
void save(Clients& clients, bool recalls) {
  Session session = clients[0].open();
  Session viewer = clients[1].open();
  std::vector<Read> reads;
  Atomic dictionary;
  for (int64_t node = 0; node < 1000; ++node) {
    const Key key = Key::of("DD", node % 20, node / 20, 0);
    dictionary.updates.emplace_back(Set{key, std::string(60, 'd')});
    reads.push_back(node % 5 == 0 ? Read(Order{key.parent()}) : Read(Get{key}));
  }
  session.atomic(dictionary);
  Waits sets;
  Waits reading;
  Waits commits;
  for (int64_t chart = 0; chart < 300; ++chart) {
    timed(sets, [&] { session.set(Key::of("Lone"), "x"); });
    for (int field = 0; recalls && field < 4; ++field) viewer.get(Key::of("Chart", chart, field));
    Try attempt(session);
    timed(reading, [&] {
      for (const Read& read : reads) attempt.read(read);
    });
    Commit commit;
    for (int64_t field = 0; field < 50; ++field)
      commit.updates.emplace_back(Set{Key::of("Chart", chart, field), std::string(60, 'v')});
    for (int64_t name = 0; name < 5; ++name) commit.locks.emplace_back(Lock{{Key::of("File", name, chart)}});
    commit.locks.emplace_back(UnlockAll{});
    timed(commits, [&] { LARCH_CHECK(attempt.commit(std::move(commit))); });
  }
  Waits plain;
  for (int round = 0; round < 300; ++round) {
    timed(plain, [&] {
      for (const Read& read : reads) LARCH_CHECK(session.read(read).ok());
    });
  }
  fmt::print("commit: {}\n  a lone set: {}\n  its reads: {}\n  the same outside a transaction: {}\n",
             commits.summary(), sets.summary(), reading.summary(), plain.summary());
}

void busy_node(Clients& clients, size_t sessions, Claims claims) {
  const Key counter = Key::of("Counter");
  Session checker = clients[0].open();
  checker.set(counter, "0");
  Waits waits;
  std::atomic<size_t> most_tries = 0;
  const Instant start = BootClock::now();
  in_threads(clients, sessions, [&](Session& session, std::mt19937_64& /*random*/) {
    timed(waits, [&] {
      Try attempt(session);
      const size_t tries = attempt.until_committed(claims, [&] {
        return std::vector<Update>{Set{counter, std::to_string(attempt.number(counter) + 1)}};
      });
      for (size_t most = most_tries; most < tries && !most_tries.compare_exchange_weak(most, tries);)
        continue;
    });
  });
  const double rate = 1000 * static_cast<double>(waits.size()) / milliseconds(BootClock::now() - start);
  LARCH_CHECK(checker.get(counter) == std::to_string(waits.size()));
  fmt::print("{:.0f} commits/s; {}; at most {} tries\n", rate, waits.summary(), most_tries.load());
}

// As FileMan does.
bool add_record(Run& run, const Key& file, int64_t fields) {
  const Key header = file.child(0);
  if (!run.lock({{header}})) return false;
  run.read(Data{header});
  int64_t number = std::stoll(or_throw(run.read(Get{header})).value.value_or("0")) + 1;
  while (or_throw(run.read(Data{file.child(number)})).number != 0) ++number;
  if (!run.lock({{file.child(number)}, LockMode::exclusive, 0ms})) return false;
  run.write(Set{header, std::to_string(number)});
  for (int64_t field = 0; field < fields; ++field) {
    run.read(Get{file.child(number, field)});
    run.write(Set{file.child(number, field), std::string(60, 'v')});
  }
  run.write(Set{file.child("B", "name", number), ""});
  return run.unlock({{header}}) && run.unlock({{file.child(number)}});
}

// The size of a median VistA action: 820 reads of a cached dictionary, 60 writes and 12 lock calls.
void lone_runs(Clients& clients, bool reads_clock) {
  WholeRuns runs(clients[0].open());
  std::vector<Read> reads;
  Atomic dictionary;
  for (int64_t node = 0; node < 820; ++node) {
    const Key key = Key::of("DD", node / 41, node % 41, 0);
    dictionary.updates.emplace_back(Set{key, std::string(60, 'd')});
    reads.push_back(node % 5 == 0 ? Read(Order{key.parent()}) : Read(Get{key}));
  }
  runs.session().atomic(dictionary);
  Waits calls;
  Waits wholes;
  const auto work = [&](Run& run) {
    timed(calls, [&] {
      for (int64_t file = 0; file < 3; ++file) LARCH_CHECK(add_record(run, Key::of("Quiet", file), 18));
      if (reads_clock) std::ignore = run.take_reading(1s);
      for (const Read& read : reads) LARCH_CHECK(run.read(read).ok());
    });
    return true;
  };
  for (int round = 0; round < 1000; ++round) timed(wholes, [&] { LARCH_CHECK(runs.make(work).ok()); });
  fmt::print("{}\n  its calls alone: {}\n", wholes.summary(), calls.summary());
}

void busy_file(Clients& clients, size_t sessions, Duration think) {
  const Key file = Key::of("Busy", BootClock::now().time_since_epoch() / 1s);
  Waits waits;
  std::atomic<size_t> added = 0;
  std::atomic<size_t> tries = 0;
  const Instant start = BootClock::now() + 2s;  // Each session first learns that the file is busy.
  const auto add = [&](Session session, size_t seed) {
    WholeRuns runs(std::move(session));
    for (std::mt19937_64 random(seed); BootClock::now() < start + kRun;) {
      std::this_thread::sleep_for(std::exponential_distribution()(random) * think);
      const Instant began = BootClock::now();
      size_t own_tries = 0;
      const auto work = [&](Run& run) { return ++own_tries > 0 && add_record(run, file, 4); };
      while (!runs.make(work).ok()) continue;
      ++added;
      if (const Instant now = BootClock::now(); now >= start && now < start + kRun) {
        waits.add(now - began);
        tries += own_tries;
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t number = 0; number < sessions; ++number)
      threads.emplace_back(add, clients[number % clients.size()].open(), number);
  }
  Session checker = clients[0].open();
  size_t indexed = 0;
  for (Walk index = checker.walk({.root = file.child("B")}); index.next() != nullptr;) ++indexed;
  LARCH_CHECK(indexed == added && checker.get(file.child(0)) == std::to_string(indexed));
  fmt::print("{} adds/s; {}; {} tries for {}\n", waits.size() * 1s / kRun, waits.summary(), tries.load(),
             waits.size());
}

void move_by_reading(Session& block, const Key& from, const Key& to) {
  const int64_t from_balance = std::stoll(block.get(from).value());
  const int64_t to_balance = std::stoll(block.get(to).value());
  block.set(from, std::to_string(from_balance - 1));
  block.set(to, std::to_string(to_balance + 1));
}

void move_by_reading_both(Session& block, const Key& from, const Key& to) {
  const std::vector<Result> balances = block.pipeline({Read(Get{from}), Read(Get{to})});
  block.set(from, std::to_string(std::stoll(or_throw(balances[0]).value.value()) - 1));
  block.set(to, std::to_string(std::stoll(or_throw(balances[1]).value.value()) + 1));
}

void move_by_adding(Session& block, const Key& from, const Key& to) {
  block.add(from, "-1");
  block.add(to, "1");
}

// transfers.py gives PostgreSQL the same work.
void transfers(Clients& clients, size_t sessions, void (*move)(Session&, const Key&, const Key&)) {
  constexpr uint64_t kAccounts = 100'000;
  Session checker = clients[0].open();
  checker.transact([&](Session& block) {
    for (uint64_t account = 0; account < kAccounts; ++account) block.set(Key::of("Account", account), "0");
  });
  std::this_thread::sleep_for(1s);  // So large a commit ends with a merge in the background.
  Waits waits;
  std::atomic<size_t> tries = 0;
  const Instant start = BootClock::now();
  in_threads(clients, sessions, [&](Session& session, std::mt19937_64& random) {
    const uint64_t first = random() % kAccounts;
    const Key from = Key::of("Account", first);
    const Key to = Key::of("Account", (first + 1 + random() % (kAccounts - 1)) % kAccounts);
    timed(waits, [&] {
      session.transact([&](Session& block) {
        ++tries;
        move(block, from, to);
      });
    });
  });
  const double rate = 1000 * static_cast<double>(waits.size()) / milliseconds(BootClock::now() - start);
  int64_t sum = 0;
  bool has_moved = false;
  for (const NodeView& node : checker.walk({.root = Key::of("Account")})) {
    sum += std::stoll(std::string(node.value));
    has_moved |= node.value != "0";
  }
  LARCH_CHECK(sum == 0 && has_moved);
  fmt::print("{:.0f} commits/s; {}; {} retries\n", rate, waits.summary(), tries - waits.size());
}

// Beside a session on another machine that keeps incrementing. With no bytes, it kills instead.
void large(Clients& clients, size_t value_bytes) {
  constexpr int64_t kUpdates = 100'000;
  Session session = clients[0].open();
  Waits commits;
  Waits bystander_waits;
  {
    const std::jthread bystander([&](const std::stop_token& stop) {
      Session own = clients[1].open();
      while (!stop.stop_requested()) timed(bystander_waits, [&] { own.increment(Key::of("Bystander")); });
    });
    for (int64_t round = 0; round < 5; ++round) {
      Commit commit;
      const Key root = Key::of("Large", value_bytes, round);
      for (int64_t node = 0; node < kUpdates; ++node) {
        commit.updates.push_back(value_bytes > 0
                                     ? Update(Set{root.child(node), std::string(value_bytes, 'v')})
                                     : Kill{root.child(node)});
      }
      timed(commits, [&] { LARCH_CHECK(Try(session).commit(std::move(commit))); });
      LARCH_CHECK(session.get(root.child(kUpdates - 1)).has_value() == (value_bytes > 0));
      std::this_thread::sleep_for(1s);
    }
  }
  fmt::print("commit: {}\n  a bystander's increment: {}\n", commits.summary(), bystander_waits.summary());
}

bool run(std::string_view workload, Clients& clients) {
  const std::map<std::string_view, std::function<void()>> workloads{
      {"save", [&] { save(clients, false); }},
      {"save-recalling", [&] { save(clients, true); }},
      {"busy", [&] { busy_node(clients, clients.size(), Claims::all); }},
      {"busy-64", [&] { busy_node(clients, 64, Claims::all); }},
      {"busy-committed-only", [&] { busy_node(clients, clients.size(), Claims::committed); }},
      {"busy-no-claims", [&] { busy_node(clients, clients.size(), Claims::none); }},
      {"run", [&] { lone_runs(clients, false); }},
      {"run-timed", [&] { lone_runs(clients, true); }},
      {"adds", [&] { busy_file(clients, 32, 0ms); }},
      {"adds-256", [&] { busy_file(clients, 256, 0ms); }},
      {"adds-thinking", [&] { busy_file(clients, 32, 175ms); }},
      {"transfers-reading-16", [&] { transfers(clients, 16, move_by_reading); }},
      {"transfers-reading-256", [&] { transfers(clients, 256, move_by_reading); }},
      {"transfers-pipelined-16", [&] { transfers(clients, 16, move_by_reading_both); }},
      {"transfers-pipelined-256", [&] { transfers(clients, 256, move_by_reading_both); }},
      {"transfers-adding-16", [&] { transfers(clients, 16, move_by_adding); }},
      {"transfers-adding-256", [&] { transfers(clients, 256, move_by_adding); }},
      {"large-short", [&] { large(clients, 20); }},
      {"large-kills", [&] { large(clients, 0); }},
      {"large-long", [&] { large(clients, 672); }}};
  const auto found = workloads.find(workload);
  if (found != workloads.end()) found->second();
  return found != workloads.end();
}

}  // namespace
}  // namespace larch

int main(int count, char** arguments) {
  larch::Clients clients;
  for (int position = 2; position < count; ++position)
    clients.emplace_back(larch::ClientOptions{.agents = {arguments[position]}});
  if (clients.size() >= 2 && larch::run(arguments[1], clients)) return 0;
  fmt::print(stderr, "usage: transactions_bench WORKLOAD SOCKET SOCKET...\n");
  return 2;
}
