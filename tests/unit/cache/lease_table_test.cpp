#include "cache/lease_table.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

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

TEST(LeaseTable, WithoutADescriptorThereIsNone) { EXPECT_FALSE(LeaseTable::mapped({})); }

}  // namespace
}  // namespace larch::cache
