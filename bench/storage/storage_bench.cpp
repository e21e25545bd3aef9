// storage_bench sync|apply|queue|kill FOLDER: measures the storage layer alone. FOLDER must not exist.
#include <fcntl.h>
#include <fmt/core.h>

#include <map>
#include <thread>

#include "base/histogram.h"
#include "bench/random.h"
#include "storage/log/log.h"
#include "storage/rocks/rocks_store.h"

namespace larch::storage {
namespace {

template <class Work>
void record(Histogram& waits, const Work& work) {
  const Instant start = BootClock::now();
  work();
  waits.record(BootClock::now() - start);
}

void print(std::string_view name, const Histogram& waits) {
  fmt::print("{:<36} p50 {:>6} us   p99 {:>6} us   longest {:>6} us\n", name, waits.percentile(50) / 1us,
             waits.percentile(99) / 1us, waits.longest() / 1us);
}

// The ways take turns, so that a busy disk slows them alike.
void compare_syncs(const Path& folder) {
  constexpr size_t kWrites = 4000;
  struct Way {
    const char* name;
    int flags;
    bool overwrites;
    File file;
    Histogram waits;
  };
  std::array<Way, 4> ways = {{{"append, fdatasync", 0, false},
                              {"overwrite, fdatasync", 0, true},
                              {"overwrite, O_DIRECT, fdatasync", O_DIRECT, true},
                              {"overwrite, O_DIRECT, O_DSYNC", O_DIRECT | O_DSYNC, true}}};
  for (Way& way : ways) {
    const File blank(folder / way.name, O_WRONLY | O_CREAT);
    if (way.overwrites) blank.write(0, std::string(kWrites * kBlockBytes, '\0'));
    blank.sync();
    way.file = File(blank.path(), O_WRONLY | way.flags);
  }
  consensus::Recovered recovered;
  Log::create(folder / "log", {});
  Log log(folder / "log", {}, nullptr, recovered);
  Histogram logged;
  alignas(kBlockBytes) static const std::array<char, kBlockBytes> kBlock{'x'};
  for (size_t write = 0; write < kWrites; ++write) {
    for (Way& way : ways) {
      record(way.waits, [&] {
        way.file.write(write * kBlockBytes, {kBlock.data(), kBlock.size()});
        if ((way.flags & O_DSYNC) == 0) way.file.sync();
      });
    }
    const consensus::WriteBatch batch{
        .entries = {{Index{write + 1}, Term{1}, consensus::Payload(std::string(100, 'x'))}}};
    record(logged, [&] { log.write({&batch, 1}); });
  }
  for (const Way& way : ways) print(way.name, way.waits);
  print("Log::write of 100 bytes", logged);
}

// Batches of 100 sets, in runs of `run` neighbours, while three threads each get and seek.
void apply_sets(const Path& folder, int64_t run) {
  constexpr int64_t kSets = 5'000'000;
  constexpr int64_t kBatch = 100;
  RocksStore store(folder / std::to_string(run), {.create = true});
  const bench::Zipf patients(200'000, 0.99);
  const bench::TextSource text(1);
  const auto order_of = [&](bench::Random& random) {
    return Key::of("PAT", patients.draw(random), "ORD", random.between(1, 1000));
  };
  std::atomic<int64_t> reads = 0;
  const auto read = [&](const std::stop_token& stop, uint64_t seed) {
    for (bench::Random random(seed); !stop.stop_requested(); reads += 2) {
      const Key order = order_of(random);
      store.get(order.child(1).bytes);
      store.cursor(Span::subtree(order.parent()))->seek(order.bytes);
    }
  };
  const std::array<std::jthread, 3> readers = {std::jthread(read, 1), std::jthread(read, 2),
                                               std::jthread(read, 3)};
  bench::Random random(0);
  Histogram waits;
  const Instant start = BootClock::now();
  for (int64_t sets = 0; sets < kSets; sets += kBatch) {
    state::Changes changes;
    while (std::ssize(changes.nodes) < kBatch) {
      const Key order = order_of(random);
      for (int64_t field = 0; field < run; ++field)
        changes.nodes[order.child(field).bytes] = text.text(random.bits(), 70);
    }
    record(waits, [&] { store.write(changes); });
  }
  const int64_t milliseconds = (BootClock::now() - start) / 1ms;
  print(fmt::format("runs of {}: {}k sets/s, {}k reads/s", run, kSets / milliseconds, reads / milliseconds),
        waits);
}

// With `remembers` false, RocksDB is left to step over the deleted keys by itself.
void find_queue_head(const Path& folder, bool remembers) {
  constexpr int64_t kDepth = 1000;
  StoreOptions options{.create = true};
  if (!remembers) options.most_skips = UINT64_MAX;
  RocksStore store(folder / (remembers ? "gaps" : "plain"), options);
  const Span queue = Span::subtree(Key::of("Q"));
  int64_t head = -kDepth;
  const auto pop = [&](int64_t count) {
    state::Changes changes;
    for (; count > 0; --count, ++head) {
      changes.nodes[Key::of("Q", head).bytes] = std::nullopt;
      changes.nodes[Key::of("Q", head + kDepth).bytes] = "a job";
    }
    store.write(changes);
  };
  for (const int64_t pops : {1000, 100'000, 10'000'000}) {
    while (head < pops) pop(100);
    Histogram waits;
    for (int probe = 0; probe < 200; ++probe) {
      std::this_thread::sleep_for(100us);
      record(waits, [&] { store.cursor(queue)->seek(queue.begin); });
      pop(1);
    }
    print(fmt::format("{} pops, {}", pops, remembers ? "with gaps" : "without"), waits);
  }
}

// The seeks are spread over the flush and the compaction that follow the kill.
void cross_a_kill(const Path& folder) {
  constexpr int64_t kNodes = 10'000'000;
  RocksStore store(folder / "store", {.create = true});
  for (int64_t node = 0; node < kNodes;) {
    state::Changes changes;
    for (int count = 0; count < 1000; ++count) changes.nodes[Key::of("A", 2, node++).bytes] = "a value";
    store.write(changes);
  }
  store.write({.nodes = {{Key::of("A", 1).bytes, ""}, {Key::of("A", 3).bytes, ""}}});
  const std::shared_ptr<Reader> older_view = store.pin(state::Grip::walk);
  const Span killed = Span::subtree(Key::of("A", 2));
  std::map<std::string, Histogram> waits;
  record(waits["the kill"], [&] { store.write({.cleared = {killed}}); });
  for (int probe = 0; probe < 2000; ++probe) {
    record(waits["seek across"], [&] { store.cursor(Span::subtree({}))->seek(killed.begin); });
    record(waits["seek back across"], [&] { store.cursor(Span::subtree({}))->seek_before(killed.end); });
    std::this_thread::sleep_for(2ms);
  }
  for (const auto& [name, histogram] : waits) print(name, histogram);
}

}  // namespace
}  // namespace larch::storage

int main(int argc, char** argv) {
  using larch::storage::Path;
  const std::map<std::string_view, void (*)(const Path&)> measures = {
      {"sync", larch::storage::compare_syncs},
      {"apply",
       [](const Path& folder) {
         for (const int run : {1, 10}) larch::storage::apply_sets(folder, run);
       }},
      {"queue",
       [](const Path& folder) {
         for (const bool remembers : {true, false}) larch::storage::find_queue_head(folder, remembers);
       }},
      {"kill", larch::storage::cross_a_kill}};
  if (argc != 3 || !measures.contains(argv[1]) || !std::filesystem::create_directory(argv[2])) {
    fmt::print(stderr, "usage: storage_bench sync|apply|queue|kill NEW_FOLDER\n");
    return 2;
  }
  measures.at(argv[1])(argv[2]);
  std::filesystem::remove_all(argv[2]);
}
