#include "base/threads/cores.h"

#include <gtest/gtest.h>

#include <fstream>

namespace larch {
namespace {

class Quota : public testing::Test {
 protected:
  Quota() {
    std::string pattern = std::filesystem::temp_directory_path() / "larch-quota-XXXXXX";
    root_ = mkdtemp(pattern.data());
  }
  ~Quota() override { std::filesystem::remove_all(root_); }

  void write(const std::string& file, const std::string& text) const {
    create_directories((root_ / file).parent_path());
    std::ofstream(root_ / file) << text << '\n';
  }

  std::filesystem::path root_;
};

TEST_F(Quota, ThereIsNoneWithoutFilesOrWithoutALimit) {
  EXPECT_EQ(cores_in_quota(root_), std::nullopt);
  write("proc/self/cgroup", "1:cpu:/\n0::/");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  for (const char* text : {"max 100000", "", "100000 0", "100000"}) {
    write("sys/fs/cgroup/cpu.max", text);
    EXPECT_EQ(cores_in_quota(root_), std::nullopt) << text;
  }
}

TEST_F(Quota, StolenTimeIsTheEighthFigureOfAllCores) {
  EXPECT_EQ(stolen_time(root_), 0s);
  write("proc/stat", "cpu  1 2 3 4 5 6 7 250 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10");
  EXPECT_EQ(stolen_time(root_), 2500ms);
}

TEST_F(Quota, AContainersOwnCountsInWholeCores) {
  write("proc/self/cgroup", "0::/");
  write("sys/fs/cgroup/cpu.max", "390000 100000");
  EXPECT_EQ(cores_in_quota(root_), 3);
  write("sys/fs/cgroup/cpu.max", "50000 100000");
  EXPECT_EQ(cores_in_quota(root_), 0);
}

TEST_F(Quota, TheTightestOnAServiceOrAboveItCounts) {
  write("proc/self/cgroup", "0::/system.slice/larch.service");
  write("sys/fs/cgroup/user.slice/cpu.max", "100000 100000");
  write("sys/fs/cgroup/system.slice/larch.service/cpu.max", "600000 100000");
  EXPECT_EQ(cores_in_quota(root_), 6);
  write("sys/fs/cgroup/system.slice/cpu.max", "200000 100000");
  EXPECT_EQ(cores_in_quota(root_), 2);
}

TEST_F(Quota, Version1IsFoundInAContainerThatIsToldTheHostsNameForItsGroup) {
  write("proc/self/cgroup", "5:cpuset:/docker/1f\n4:cpu,cpuacct:/docker/1f\n0::/");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "50000");
  EXPECT_EQ(cores_in_quota(root_), 2);
}

}  // namespace
}  // namespace larch
