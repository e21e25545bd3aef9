#include "lock_bed.h"

namespace larch::state {
namespace {

class BerthsTest : public testing::Test {
 protected:
  using Sessions = std::vector<uint64_t>;

  static Lock berth(const Key& name) { return {.names = {name}, .is_berth = {true}}; }
  void holds(uint64_t session, const Lock& lock) { EXPECT_TRUE(bed.lock({session}, lock).value().ok()); }
  void waits(uint64_t session, const Lock& lock) {
    EXPECT_FALSE(bed.lock({session}, lock));
    EXPECT_EQ(granted(), Sessions());
  }
  // Each step is also taken across a restart.
  Sessions granted() {
    Sessions sessions;
    for (const Grant& grant : bed.take_grants()) sessions.push_back(grant.session.value);
    bed->check_invariants();
    bed.restart();
    return sessions;
  }
  Sessions after_leaving(uint64_t session) {
    bed->unlock_all({session}, Freeing::unlocked);
    return granted();
  }

  const Key file = Key::of("FILE");
  const Key header = file.child(0);
  LockBed bed;
};

TEST_F(BerthsTest, AreGrantedTogetherInTheirPlaceInTheQueue) {
  holds(1, exclusive(header));
  waits(2, berth(header));
  waits(3, berth(header));
  waits(4, shared(header));
  waits(5, berth(header));
  EXPECT_EQ(bed->heir_to(*bed->holds().find({1}, LockMode::exclusive, header.bytes)), nullptr);
  EXPECT_EQ(after_leaving(1), (Sessions{2, 3}));
  EXPECT_EQ(bed->hold_count_of({2}), 0U);
  EXPECT_EQ(after_leaving(2), Sessions());
  EXPECT_EQ(after_leaving(3), Sessions{4});
  EXPECT_EQ(after_leaving(4), Sessions{5});
  EXPECT_EQ(after_leaving(5), Sessions());
  EXPECT_TRUE(bed->tree().root().children.empty());
}

TEST_F(BerthsTest, KeepOutAncestorsAndDescendantsButNoTest) {
  holds(1, berth(header));
  for (const Key& name : {file, header, header.child(1)}) {
    EXPECT_FALSE(bed->can_grant({2}, exclusive(name), {}));
    EXPECT_TRUE(bed->can_grant({2}, exclusive(name), {.is_brief = true}));
    EXPECT_FALSE(bed->is_sure({2}, exclusive(name)));
  }
  waits(2, exclusive(header.child(1)));
  holds(3, berth(header.child(2)));
  holds(4, exclusive(file.child(1)));
  EXPECT_EQ(after_leaving(1), Sessions{2});
}

TEST_F(BerthsTest, OnlyAHolderIsInTheWayOfItsOwnersCommit) {
  holds(1, berth(header));
  holds(2, berth(header));
  waits(3, exclusive(header));
  EXPECT_FALSE(bed->can_grant({4}, exclusive(header), {.is_brief = true}));
  ASSERT_TRUE(bed->can_grant({2}, exclusive(header), {}));
  bed->end_berth({2});
  bed->take({2}, exclusive(header), bed.now);
  EXPECT_FALSE(bed->can_grant({1}, exclusive(header), {.is_brief = true}));
  holds(2, exclusive(header.child(1)));
}

TEST_F(BerthsTest, AnOwnerThatAsksAgainHasItsOldPlace) {
  for (uint64_t session = 1; session <= 3; ++session) holds(session, berth(header));
  waits(4, exclusive(header));
  holds(1, exclusive(header));
  // It would be told ahead of the log, and the others may yet come back before it.
  EXPECT_EQ(bed->heir_to(*bed->holds().find({1}, LockMode::exclusive, header.bytes)), nullptr);
  waits(3, exclusive(header));
  waits(2, berth(header));
  EXPECT_EQ(after_leaving(1), Sessions{2});
  EXPECT_EQ(after_leaving(2), Sessions{3});
  EXPECT_EQ(after_leaving(3), Sessions{4});
}

TEST_F(BerthsTest, OneThatExpiresLeavesNoWarning) {
  holds(1, berth(header));
  bed->unlock_all({1}, Freeing::expired);
  EXPECT_FALSE(bed.lock({2}, exclusive(header)).value().flag);
}

}  // namespace
}  // namespace larch::state
