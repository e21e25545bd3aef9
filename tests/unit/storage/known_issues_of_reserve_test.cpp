#include <random>

#include "storage/engine.h"
#include "support/known_issue.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

constexpr int64_t kNodes = 5000;

state::Changes incompressible(const std::string& global) {
  std::mt19937_64 random(global.front());
  state::Changes changes;
  for (int64_t node = 0; node < kNodes; ++node) {
    std::string value(1000, '\0');
    std::ranges::generate(value, std::ref(random));
    changes.nodes[Key::of(global, node).bytes] = std::move(value);
  }
  return changes;
}

// Of a checkpoint's tables, those that the store has replaced.
uint64_t bytes_kept_only_by(const Path& checkpoint) {
  uint64_t bytes = 0;
  for (const Path& table : files_ending(checkpoint, ".sst")) {
    if (std::filesystem::hard_link_count(table) == 1) bytes += std::filesystem::file_size(table);
  }
  return bytes;
}

TEST(KnownIssuesOfReserve, AShortDiskDoesNotRewriteTableAfterTableThatABackupKeeps) {
  const Scratch scratch;
  const StoreOptions options{.memory_bytes = 64 << 20, .create = true};
  const std::vector<std::string> globals{"A", "B", "C", "D", "E", "F"};
  {
    RocksStore store(scratch / "store", options);
    for (const std::string& global : globals) store.write(incompressible(global));
    store.checkpoint(scratch / "flushed");
  }
  std::filesystem::remove_all(scratch / "flushed");
  {
    const Engine engine(scratch / "store", options);
    engine.check(engine.db().CompactRange({}, nullptr, nullptr));  // So that no other compaction is due.
  }
  RocksStore store(scratch / "store", options);
  store.checkpoint(scratch / "backup");
  ASSERT_EQ(bytes_kept_only_by(scratch / "backup"), 0U);

  store.set_short_of_space(true);
  state::Changes kills;
  for (const std::string& global : globals) {
    for (const int64_t node : {int64_t{0}, kNodes - 1}) kills.nodes[Key::of(global, node).bytes] = {};
  }
  store.write(kills);
  store.free_space();
  store.wait_for_chores();
  EXPECT_KNOWN_ISSUE(bytes_kept_only_by(scratch / "backup") < store.space().stored / 2,
                     "the store doesn't know which tables a checkpoint keeps");
}

}  // namespace
}  // namespace larch::storage
