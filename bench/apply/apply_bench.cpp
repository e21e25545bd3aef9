// How fast one thread applies entries to the RocksDB store. Only Machine::apply and commit are timed.
// Usage: apply_bench FOLDER [CASE]

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <iostream>
#include <numeric>
#include <random>

#include "base/check.h"
#include "feed/kept/keeper.h"
#include "state/machine.h"
#include "storage/rocks/rocks_store.h"

namespace larch::state {
namespace {

constexpr Duration kRunTime = 5s;
constexpr size_t kValueBytes = 70;

class Bench {
 public:
  Bench(const std::filesystem::path& folder, const Options& options, uint64_t memory_bytes)
      : store_(folder, {.memory_bytes = memory_bytes, .create = true}),
        keeper_(folder / "changes", [](uint64_t /*kept*/) { return 0; }),
        machine_(store_, options) {
    machine_.record_changes([this](feed::Batch&& batch) { keeper_.add(std::move(batch)); });
    add(RaiseFormat{kNewestFormat});
  }

  void open(size_t sessions) {
    for (uint64_t nonce = 1; nonce <= sessions; ++nonce)
      add(wire::Open{{}, nonce, nonce, {"ward", 1, "u", "p"}});
    for (const OpenSession& opened : commit().opened) sessions_.push_back({opened.id, sessions_.size() + 1});
    used_.resize(sessions);
  }
  template <class Message>
  void add(Message message) {
    entry_.inputs.push_back({AttachmentId{1}, std::move(message)});
  }
  void request(size_t session, Command command) {
    const RequestNumber confirmed = used_[session];
    add(wire::Request{{}, sessions_[session], ++used_[session], confirmed, std::move(command)});
  }
  void renew(size_t first, size_t count) {
    wire::Ping ping;
    for (size_t at = first; at < first + count; ++at)
      ping.sessions.push_back(sessions_[at % sessions_.size()]);
    add(std::move(ping));
  }
  int64_t below(size_t bound) { return static_cast<int64_t>(random_() % bound); }

  void take_back(size_t session) { used_[session] = used_[session] - 1; }

  Outcome commit(ClusterTime elapsed = 1us) {
    entry_.elapsed = elapsed;
    const Instant start = BootClock::now();
    machine_.apply(std::exchange(entry_, {}), {++index_});
    Outcome outcome = machine_.commit();
    times_.push_back(BootClock::now() - start);
    for (const Outgoing& outgoing : outcome.outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      LARCH_CHECK(reply == nullptr || reply->result.ok() || reply->result.status == Status::retry);
    }
    return outcome;
  }

  // Each commit has `batch` calls of `add_one`, which gets a rising number.
  void measure(std::string_view unit, size_t batch, const std::function<void(size_t)>& add_one) {
    times_.clear();
    size_t count = 0;
    for (const Instant end = BootClock::now() + kRunTime; BootClock::now() < end; commit()) {
      for (size_t added = 0; added < batch; ++added) add_one(count++);
    }
    report(unit, count);
  }
  void report(std::string_view unit, size_t count) {
    const Duration total = std::accumulate(times_.begin(), times_.end(), Duration{});
    std::sort(times_.begin(), times_.end());
    const auto at = [&](size_t percent) {
      return milliseconds_in(times_[(times_.size() - 1) * percent / 100]);
    };
    fmt::print("{:>9.0f} {}/s; commit p50 {:.3f}, p99 {:.3f}, longest {:.3f} ms\n",
               static_cast<double>(count) / seconds_in(total), unit, at(50), at(99), at(100));
    times_.clear();
  }
  void report_restart() {
    const Instant start = BootClock::now();
    const Machine restarted(store_);
    fmt::print("          restart in {:.3f} s\n", seconds_in(BootClock::now() - start));
  }

 private:
  storage::RocksStore store_;
  feed::Keeper keeper_;
  Machine machine_;
  Entry entry_;
  Index index_;
  std::vector<wire::Credentials> sessions_;
  std::vector<RequestNumber> used_;
  std::vector<Duration> times_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same keys in every run.
};

void sets(Bench& bench, size_t batch, bool scattered) {
  constexpr size_t kSessions = 1000;
  bench.open(kSessions);
  bench.measure("sets", batch, [&](size_t n) {
    const Key key = scattered ? Key::of("PAT", bench.below(200'000), "ORD", bench.below(20), bench.below(5))
                              : Key::of("LOG", static_cast<int64_t>(n % kSessions), static_cast<int64_t>(n));
    bench.request(n % kSessions, Set{key, std::string(kValueBytes, 'v')});
  });
}

// Shaped like the save of a chart edit.
void saves(Bench& bench) {
  constexpr size_t kSessions = 1000;
  bench.open(kSessions);
  bench.measure("groups of 20 updates", 100, [&](size_t n) {
    const Key chart = Key::of("PAT", bench.below(200'000));
    const auto order = static_cast<int64_t>(n);
    Atomic save{{}, {Increment{chart.child("DOSES")}}};
    for (const Key& root : {chart.child("ORD", order), Key::of("ORD", order)}) {
      for (int64_t field = 0; field < 9; ++field) {
        save.updates.emplace_back(Set{root.child(field), std::string(kValueBytes, 'v')});
      }
    }
    save.updates.emplace_back(Set{Key::of("QUEUE", order), ""});
    bench.request(n % kSessions, std::move(save));
  });
}

void renewals(Bench& bench) {
  constexpr size_t kSessionsOfAgent = 60;
  bench.open(60'000);
  bench.measure("pings of 60 sessions", 2,
                [&](size_t n) { bench.renew(n * kSessionsOfAgent, kSessionsOfAgent); });
  bench.report_restart();
}

void uncontended_locks(Bench& bench) {
  constexpr size_t kSessions = 6000;
  bench.open(kSessions);
  bench.measure("locks and unlocks", 200, [&](size_t n) {
    const std::vector names{Key::of("PAT", static_cast<int64_t>(n % kSessions))};
    bench.request(n % kSessions, n / kSessions % 2 == 0 ? Command(Lock{names}) : Command(Unlock{names}));
  });
}

void hot_lock(Bench& bench, size_t sessions) {
  const std::vector hot{Key::of("ORDER", 0)};
  bench.open(sessions);
  for (size_t session = 0; session < sessions; ++session) {
    bench.request(session, Lock{{Key::of("PAT", static_cast<int64_t>(session))}});
    bench.request(session, Lock{hot});
  }
  bench.commit();
  bench.measure("handovers", 100, [&](size_t n) {
    bench.request(n % sessions, Unlock{hot});
    bench.request(n % sessions, Lock{hot});
  });
}

// Each of these sessions makes one call, 100 in an entry.
void crowd_calls(Bench& bench, size_t first, size_t count, const std::function<Command(int64_t)>& call) {
  for (size_t each = 0; each < count; ++each) {
    bench.request(first + each, call(static_cast<int64_t>(each)));
    if (each % 100 == 99) bench.commit();
  }
  bench.commit();
}

// Lists wait for two globals each, while a part of one or the other is always locked.
void lists_in_turn(Bench& bench) {
  constexpr size_t kLists = 30'000;
  const Lock here{{Key::of("PAT", 1)}};
  const Lock there{{Key::of("G0", 1), Key::of("G1", 1)}};
  bench.open(kLists + 2);
  bench.request(0, here);
  crowd_calls(bench, 2, kLists, [](int64_t each) {
    return Lock{{Key::of("PAT"), Key::of(each % 2 == 0 ? "G0" : "G1"), Key::of("X", each)}, LockMode::shared};
  });
  bench.measure("turns", 1, [&](size_t n) {
    bench.request(1 - n % 2, n % 2 == 0 ? there : here);
    bench.request(n % 2, UnlockAll{});
  });
}

// Sharers of a lock that many lists wait for each ask for a name above those lists.
void sharers_above_lists(Bench& bench) {
  constexpr size_t kCrowd = 3000;
  const Lock above{{Key::of("PAT")}, LockMode::shared};
  bench.open(2 * kCrowd + 1);
  bench.request(2 * kCrowd, Lock{above.names});
  crowd_calls(bench, 0, kCrowd, [](int64_t /*each*/) { return Lock{{Key::of("X")}, LockMode::shared}; });
  crowd_calls(bench, kCrowd, kCrowd, [](int64_t each) { return Lock{{Key::of("PAT", each), Key::of("X")}}; });
  bench.report("calls before", 2 * kCrowd);
  Duration passed{};
  for (size_t sharer = 0; sharer < kCrowd; passed += 100us) {
    bench.request(sharer, above);
    if (passed % 1s == 0s) bench.renew(0, 2 * kCrowd + 1);
    if (bench.commit(100us).queued.empty()) {
      bench.take_back(sharer);
    } else {
      ++sharer;
    }
  }
  bench.report("calls", kCrowd);
  fmt::print("          all are queued after {:.1f} s of cluster time\n", seconds_in(passed));
}

void readers_released(Bench& bench) {
  constexpr size_t kReaders = 30'000;
  bench.open(kReaders + 1);
  bench.request(kReaders, Lock{{Key::of("PAT")}});
  crowd_calls(bench, 0, kReaders, [](int64_t /*each*/) { return Lock{{Key::of("PAT")}, LockMode::shared}; });
  bench.report("waits", kReaders);
  bench.request(kReaders, UnlockAll{});
  while (bench.commit(4ms).counts.waits > 0) {
  }
  bench.report("grants", kReaders);
}

// Each holds a chart, and all wait for one lock, so the referee searches through them all.
void searched_crowd(Bench& bench) {
  constexpr size_t kCrowd = 30'000;
  constexpr size_t kTurns = 1000;
  const std::vector hot{Key::of("ORDER", 0)};
  bench.open(kCrowd);
  crowd_calls(bench, 0, kCrowd, [](int64_t each) { return Lock{{Key::of("PAT", each)}}; });
  crowd_calls(bench, 0, kCrowd, [&](int64_t /*each*/) { return Lock{hot}; });
  bench.report("calls before", 2 * kCrowd);
  for (size_t turn = 0; turn < kTurns; ++turn) {
    bench.request(turn, Unlock{hot});
    bench.request(turn, Lock{hot});
    bench.commit(4ms);
  }
  bench.report("handovers", kTurns);
}

void million_locks(Bench& bench) {
  constexpr size_t kSessions = 50;
  constexpr size_t kLocks = 1'000'000;
  bench.open(kSessions);
  for (size_t call = 0; call < kLocks / 1000; ++call) {
    Lock many;
    while (many.names.size() < 1000) many.names.push_back(Key::of("HOARD", bench.below(1ULL << 40)));
    bench.request(call % kSessions, std::move(many));
    bench.commit();
  }
  bench.report("locks taken", kLocks);
  bench.report_restart();
  while (bench.commit(250ms).counts.locks > 0) {
  }
  while (bench.commit(4ms).counts.freed_locks > 0) {
  }
  bench.report("locks expired", kLocks);
}

void large_merge(Bench& bench) {
  constexpr int64_t kNodes = 10'000'000;
  const Merge merge{Key::of("TO", 1, 1), Key::of("FROM", 1)};
  bench.open(1);
  for (int64_t n = 1; n <= kNodes; ++n) {
    bench.request(0, Set{merge.source.child(n), std::string(kValueBytes, 'v')});
    if (n % 1000 == 0) bench.commit();
  }
  bench.report("sets in order", kNodes);
  bench.request(0, merge);
  bench.commit();
  bench.report("merges acknowledged", 1);
  do {
    bench.add(MergeStep{});
  } while (!bench.commit().merging.empty());
  bench.report("nodes copied", kNodes);
}

struct Case {
  std::string_view name;
  std::function<void(Bench&)> measure;
  Options options;
  uint64_t memory_bytes = storage::StoreOptions{}.memory_bytes;
};

void run(const std::filesystem::path& parent, std::string_view only) {
  // What it would cost to give every changed row a put of its own at each commit.
  constexpr Options kAlwaysFolding{.fold_after_records = 1, .fold_step_rows = 1 << 20};
  const auto scattered = [](Bench& bench) { sets(bench, 1000, true); };
  const std::vector<Case> cases{
      {"scattered-100", [](Bench& bench) { sets(bench, 100, true); }},
      {"scattered-1000", scattered},
      {"scattered-1000-always-folding", scattered, kAlwaysFolding},
      {"scattered-1000-memory-256m", scattered, {}, 256 << 20},
      {"scattered-1000-memory-64m", scattered, {}, 64 << 20},
      {"appended-1000", [](Bench& bench) { sets(bench, 1000, false); }},
      {"saves", saves},
      {"renewals", renewals},
      {"renewals-always-folding", renewals, kAlwaysFolding},
      {"ticks", [](Bench& bench) { bench.measure("ticks", 1, [](size_t /*n*/) {}); }},
      {"locks", uncontended_locks},
      {"hot-10", [](Bench& bench) { hot_lock(bench, 10); }},
      {"hot-5000", [](Bench& bench) { hot_lock(bench, 5000); }},
      {"lists-in-turn", lists_in_turn},
      {"sharers-above-lists", sharers_above_lists},
      {"readers-released", readers_released},
      {"searched-crowd", searched_crowd},
      {"million-locks", million_locks},
      {"merge", large_merge}};
  for (const auto& [name, measure, options, memory_bytes] : cases) {
    if (!only.empty() && only != name) continue;
    const std::filesystem::path folder = parent / name;
    if (!std::filesystem::create_directories(folder)) throw std::runtime_error(folder.string() + " exists");
    fmt::print("{}\n", name);
    measure(*std::make_unique<Bench>(folder, options, memory_bytes));
    std::filesystem::remove_all(folder);
  }
}

}  // namespace
}  // namespace larch::state

int main(int count, char** arguments) try {
  if (count < 2) throw std::runtime_error("usage: apply_bench FOLDER [CASE]");
  larch::state::run(arguments[1], count > 2 ? arguments[2] : "");
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
