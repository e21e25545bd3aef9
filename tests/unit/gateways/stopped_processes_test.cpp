#include "gateway/omi/port/stopped_processes.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/ip/tcp.hpp>
#include <fstream>
#include <thread>

#include "gateway/omi/port/freezer.h"
#include "unit/storage/scratch.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;

// A test may not freeze a cgroup, so the kernel's files are imitated.
class FrozenProcesses : public testing::Test {
 protected:
  void write(const fs::path& file, std::string_view text) const {
    fs::create_directories((root.path() / file).parent_path());
    std::ofstream(root.path() / file) << text;
  }

  const storage::Scratch root;
};

TEST_F(FrozenProcesses, AreFoundUnderEitherVersionOfCgroups) {
  write("sys/fs/cgroup/paused/cgroup.events", "populated 1\nfrozen 1\n");
  write("sys/fs/cgroup/running/cgroup.events", "populated 1\nfrozen 0\n");
  write("sys/fs/cgroup/unified/mixed/cgroup.events", "populated 1\nfrozen 1\n");
  write("sys/fs/cgroup/freezer/paused/freezer.state", "FROZEN\n");
  write("sys/fs/cgroup/freezer/running/freezer.state", "THAWED\n");
  const auto is_frozen = [&](std::string_view groups) {
    write("proc/7/cgroup", groups);
    return Freezers(root.path()).hold(7);
  };
  EXPECT_TRUE(is_frozen("0::/paused\n"));
  EXPECT_TRUE(is_frozen("6:freezer:/\n0::/mixed\n"));
  EXPECT_TRUE(is_frozen("6:freezer:/paused\n0::/\n"));
  EXPECT_FALSE(is_frozen("0::/running\n"));
  EXPECT_FALSE(is_frozen("6:freezer:/running\n4:memory:/paused\n0::/\n"));
}

TEST_F(FrozenProcesses, CountAsStoppedUnlessTheProgramIsAnotherThatHasTheSocket) {
  asio::io_context context;
  const tcp::acceptor listener(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket own(context);
  own.connect(listener.local_endpoint());
  const FarEnd end{.port = own.local_endpoint().port(),
                   .listener_port = listener.local_endpoint().port(),
                   .last_request = {BootClock::now(), proc::newest_process()}};
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::pause());
  ASSERT_GT(child, 0);
  write(fs::path("proc") / std::to_string(::getpid()) / "cgroup", "0::/paused\n");
  write("sys/fs/cgroup/paused/cgroup.events", "frozen 1\n");
  StoppedProcesses stopped(root.path());
  for (int look = 0; look < 600 && stopped.liveness_of(end) == Liveness::runs; ++look)
    std::this_thread::sleep_for(100ms);
  EXPECT_EQ(stopped.liveness_of(end), Liveness::stopped);

  const auto is_stopped_if_named = [&](pid_t process) {
    FarEnd named = end;
    named.claimed_process = process;
    return stopped.liveness_of(named) == Liveness::stopped;
  };
  EXPECT_FALSE(is_stopped_if_named(child));
  EXPECT_TRUE(is_stopped_if_named(::getpid()));
  EXPECT_TRUE(is_stopped_if_named(::getppid()));
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace larch::omi
