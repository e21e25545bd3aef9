#include "config/memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"

namespace larch::config {
namespace {

constexpr uint64_t kMiB = 1 << 20;

TEST(Memory, ServersShareHalfOfTheirMachineUnlessTheFileSays) {
  Config config{
      .servers = {{{1}, "db1:7400"}, {{2}, "db2:7400"}, {{3}, "db2:7401"}, {{4}, "127.0.0.2:7400"}}};
  EXPECT_EQ(memory_of(config, {1}, 65536 * kMiB), 32512 * kMiB);
  EXPECT_EQ(memory_of(config, {2}, 65536 * kMiB), 16128 * kMiB);
  EXPECT_EQ(memory_of(config, {4}, 65536 * kMiB), 1024 * kMiB);
  EXPECT_EQ(memory_of(config, {1}, 256 * kMiB), kLeastMemory);
  config.memory_bytes = 100 * kMiB;
  EXPECT_EQ(memory_of(config, {1}, 65536 * kMiB), 100 * kMiB);
}

TEST(Memory, TheTightestControlGroupCounts) {
  const auto root = std::filesystem::temp_directory_path() / ("larch-groups-" + std::to_string(getpid()));
  create_directories(root / "proc/self");
  create_directories(root / "sys/fs/cgroup/outer/inner");
  replace_file(root / "proc/self/cgroup", "0::/outer/inner\n");
  replace_file(root / "sys/fs/cgroup/outer/inner/memory.max", "max\n");
  EXPECT_GT(usable_memory(root), kMiB);
  replace_file(root / "sys/fs/cgroup/outer/memory.max", "1048576\n");
  EXPECT_EQ(usable_memory(root), kMiB);
  remove_all(root);
}

}  // namespace
}  // namespace larch::config
