#include "cache/lease_table.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

namespace larch::cache {
namespace {

TEST(LeaseTable, AClientSeesWhatItsAgentWrites) {
  auto [agent, descriptor] = LeaseTable::shared();
  const LeaseTable client = LeaseTable::mapped(descriptor);
  agent.set_lease_end(Instant(5s));
  agent.set_generation(LeaseTable::kSlots - 1, 42);
  EXPECT_EQ(client.lease_end(), Instant(5s));
  EXPECT_EQ(client.generation(LeaseTable::kSlots - 1), 42);
}

TEST(LeaseTable, AClientCannotChangeIt) {
  const auto [agent, descriptor] = LeaseTable::shared();
  EXPECT_EQ(::mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, descriptor.get(), 0), MAP_FAILED);
  EXPECT_EQ(::write(descriptor.get(), "x", 1), -1);
  EXPECT_EQ(::ftruncate(descriptor.get(), 0), -1);
}

// Fails fcntl as an old kernel fails a seal that it doesn't know.
void share_on_an_old_kernel() {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{steps.size(), steps.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  try {
    LeaseTable::shared();
  } catch (const std::system_error& error) {
    std::fputs(error.what(), stderr);
    std::_Exit(1);
  }
}

TEST(LeaseTable, AKernelThatIsTooOldIsNamedAsTheCause) {
  EXPECT_EXIT(share_on_an_old_kernel(), testing::ExitedWithCode(1), "needs Linux 5.1");
}

TEST(LeaseTable, OneInAnotherLayoutIsNotUsed) {
  auto [agent, descriptor] = LeaseTable::shared();
  auto* words = reinterpret_cast<uint64_t*>(agent.room().data()) - LeaseTable::kSlots;
  ++words[-1];
  EXPECT_FALSE(LeaseTable::mapped(descriptor));
}

TEST(LeaseTable, ALateClientMapsOneThatIsInUse) {
  auto [agent, descriptor] = LeaseTable::shared();
  const LogPoint point{Term{3}, InputNumber{9}};
  agent.set_as_of(point);
  const LeaseTable client = LeaseTable::mapped(descriptor);
  ASSERT_TRUE(client);
  EXPECT_EQ(client.as_of(), point);
}

TEST(LeaseTable, WithoutADescriptorThereIsNone) { EXPECT_FALSE(LeaseTable::mapped({})); }

}  // namespace
}  // namespace larch::cache
