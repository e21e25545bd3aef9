#include "bench/loader.h"

#include <atomic>

namespace larch::bench {
namespace {

constexpr int kLoadingSessions = 8;
constexpr int kLoadingThreads = 4;
constexpr size_t kBatchNodes = 500;  // A batch ends with the item that passes this.
constexpr size_t kBatchesInFlight = 2;

}  // namespace

uint64_t load_items(Target& target, const RunOptions& options, int64_t items, const ItemMaker& make) {
  const Part part = options.part;
  const int64_t last = items * (part.number + 1) / part.count;
  std::atomic<int64_t> taken = items * part.number / part.count;
  std::atomic<uint64_t> nodes = 0;
  const auto next_batches = [&] {
    std::vector<Terminal::Request> batches;
    while (batches.size() < kBatchesInFlight) {
      Atomic batch;
      for (int64_t item = 0; batch.updates.size() < kBatchNodes && (item = ++taken) <= last;) {
        make(item, batch.updates);
      }
      if (batch.updates.empty()) break;
      nodes += batch.updates.size();
      batches.emplace_back(Command(std::move(batch)));
    }
    return batches;
  };

  RunOptions loading = options;
  loading.sessions = std::max(kLoadingSessions, part.count);
  Crew crew = make_crew(target, loading, kLoadingThreads);
  crew.open_sessions(loading.own_sessions());
  crew.run_on_each([&](Worker& /*worker*/, Terminal& terminal) -> Task<> {
    for (auto batches = next_batches(); !batches.empty(); batches = next_batches()) {
      co_await terminal.pipeline(std::move(batches));
    }
  });
  crew.close_sessions();
  return nodes;
}

void with_session(Target& target, const std::function<Task<>(Terminal&)>& job) {
  Crew crew(target, 1, 1);
  crew.open_sessions(1);
  crew.run_alone(job);
  crew.close_sessions();
}

void kill_globals(Target& target, const std::vector<Key>& globals) {
  with_session(target, [&](Terminal& terminal) -> Task<> {
    for (const Key& global : globals) {
      const Result data = co_await terminal.data(global);
      if (data.number != 0) co_await terminal.kill(global);
    }
  });
}

}  // namespace larch::bench
