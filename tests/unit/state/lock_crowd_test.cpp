#include "lock_bed.h"
#include "state/locks/rings.h"

namespace larch::state {
namespace {

constexpr int64_t kCrowd = 300;
constexpr uint64_t kLinear = 20 * kCrowd;  // Far below its square.

// The first session of each of three crowds.
constexpr int64_t kHolders = 1000;
constexpr int64_t kReaders = 2000;
constexpr int64_t kWriters = 3000;

class LockCrowds : public testing::Test {
 protected:
  static SessionId id(int64_t session) { return {static_cast<uint64_t>(session)}; }
  void holds(int64_t session, const Lock& lock) { EXPECT_TRUE(bed.lock(id(session), lock).value().ok()); }
  void waits(int64_t session, const Lock& lock) {
    EXPECT_FALSE(bed.lock(id(session), lock));
    EXPECT_EQ(grants(), 0);
  }
  void readers_wait() {
    for (int64_t each = 0; each < kCrowd; ++each) waits(kReaders + each, shared(all));
  }
  void writers_wait() {
    for (int64_t each = 0; each < kCrowd; ++each) waits(kWriters + each, exclusive(all.child(each)));
  }
  void holders_share(const Key& name) {
    for (int64_t each = 0; each < kCrowd; ++each) holds(kHolders + each, shared(name));
  }
  int64_t grants() { return std::ssize(bed.take_grants()); }
  // Returns the number of grants.
  int64_t leaves(int64_t session) {
    bed.begin_entry(100ms);
    bed->unlock_all(id(session), Freeing::unlocked);
    return grants();
  }
  int64_t all_leave(int64_t first) {
    int64_t granted = 0;
    for (int64_t each = 0; each < kCrowd; ++each) granted += leaves(first + each);
    return granted;
  }
  // Since the last call.
  uint64_t work() { return bed->waits().looks() - std::exchange(work_before, bed->waits().looks()); }
  size_t break_rings() {
    const RingSearch search = search_for_rings(bed->waits());
    EXPECT_LT(search.steps, 10 * kLinear);
    bed.begin_entry(100ms);
    for (const Ruling& ruling : search.rulings) bed.follow(ruling);
    return search.rulings.size();
  }

  const Key all = Key::of("PAT");
  const Key other = Key::of("X");
  LockBed bed;
  uint64_t work_before = 0;
};

TEST_F(LockCrowds, ReadersAreGrantedAheadOfLaterWritersAlsoAfterARestart) {
  holds(1, exclusive(all));
  waits(2, exclusive(all));
  readers_wait();
  writers_wait();
  bed.restart();
  EXPECT_EQ(leaves(2) + leaves(1), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, SharersLockAgainAndLeaveAboveWaiters) {
  holders_share(all);
  writers_wait();
  holders_share(all);
  EXPECT_EQ(all_leave(kHolders), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, HoldersLeaveBelowReaders) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(kHolders + each, exclusive(all.child(each)));
  readers_wait();
  EXPECT_EQ(all_leave(kHolders), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, ALockIsHandedOnAboveWaiters) {
  holds(1, exclusive(all));
  for (int64_t each = 0; each < kCrowd; ++each)
    waits(kHolders + each, each % 2 == 0 ? exclusive(all) : shared(all));
  writers_wait();
  EXPECT_EQ(leaves(1) + all_leave(kHolders), 2 * kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, WritersGiveUpAheadOfReadersThatHoldLocks) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, exclusive(other.child(each)));
  holds(1, shared(all));
  writers_wait();
  readers_wait();
  EXPECT_EQ(all_leave(kWriters), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, TheLastSharerGoesOnFromAnywhereInTheQueue) {
  holders_share(all);
  writers_wait();
  waits(kHolders + kCrowd - 1, exclusive(all.child(kCrowd)));
  for (int64_t each = 0; each < kCrowd - 2; ++each) ASSERT_EQ(leaves(kHolders + each), 0);
  EXPECT_EQ(leaves(kHolders + kCrowd - 2), 1);
}

TEST_F(LockCrowds, SharersOfALockThatListsWaitForAskForANameAboveThem) {
  holds(1, exclusive(all));
  for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, shared(other));
  for (int64_t each = 0; each < kCrowd; ++each) waits(kWriters + each, Lock{{all.child(each), other}});
  readers_wait();
  EXPECT_EQ(leaves(1), kCrowd);
  EXPECT_LT(work(), kLinear);
  EXPECT_EQ(all_leave(kReaders) + all_leave(kWriters), kCrowd) << "and then the lists";
}

TEST_F(LockCrowds, ListsThatGoFromNameToNameTakeOnlyARationAndDelayNoOtherWait) {
  const auto global = [](int64_t each) { return Key::of(each % 2 == 0 ? "G0" : "G1"); };
  holds(1, exclusive(all.child(1)));
  for (int64_t each = 0; each < kCrowd; ++each)
    waits(kReaders + each, Lock{{all, global(each), other.child(each)}, LockMode::shared});
  const Lock hot = exclusive(Key::of("HOT"));
  holds(1, hot);
  for (int64_t turn = 0; turn < kCrowd; ++turn) {
    holds(2 + turn, turn % 2 == 0 ? Lock{{global(0).child(1), global(1).child(1)}} : exclusive(all.child(1)));
    waits(2 + turn, hot);
    bed.begin_entry({});
    work();
    bed->unlock_all(id(1 + turn), Freeing::unlocked);
    ASSERT_EQ(grants(), 1);
    ASSERT_LT(work(), bed.options.least_work_on_waits);
  }
  EXPECT_EQ(leaves(1 + kCrowd), kCrowd);
}

TEST_F(LockCrowds, ACrowdIsGrantedOverSeveralEntriesButAnHeirAtOnce) {
  holds(1, exclusive(all));
  readers_wait();
  holds(2, exclusive(other));
  waits(3, exclusive(other));
  bed->unlock_all(id(1), Freeing::unlocked);
  int64_t granted = grants();
  EXPECT_LT(granted, kCrowd / 2);
  bed->unlock(id(2), {{other}});
  EXPECT_EQ(bed.take_grants().at(0).session, id(3));
  for (; bed->counts().has_work_left; granted += grants()) bed.begin_entry({});
  EXPECT_EQ(granted, kCrowd);
}

TEST_F(LockCrowds, SoIsAnHeirInDoubtWhoseHolderHasTakenManyMoreLocks) {
  holds(1, exclusive(all));
  readers_wait();
  holds(2, exclusive(other));
  waits(3, exclusive(other));
  for (int64_t each = 0; each < 20; ++each) holds(2, exclusive(Key::of("MORE", each)));
  bed->begin_term();
  bed.restart();
  bed->unlock_all(id(1), Freeing::expired);
  bed->unlock_all(id(2), Freeing::expired);
  EXPECT_EQ(bed.take_grants().at(0).session, id(3));
}

TEST_F(LockCrowds, AHolderPassesALongListThatInsistsOnItsLock) {
  Lock list;
  for (int64_t each = 0; each < kCrowd; ++each) list.names.push_back(all.child(each));
  holds(1, exclusive(list.names.back()));
  holds(3, exclusive(other));
  waits(2, list);
  bed.follow({Ruling::What::insist, bed->waits().find(id(2))->id});
  EXPECT_EQ(bed.lock(id(3), within(0ms, exclusive(all.child(0)))).value().status, Status::lock_timeout);
  holds(1, list);
}

TEST_F(LockCrowds, ARequestThatUnlocksAndLocksAgainDoesNotPassTheQueue) {
  holds(1, shared(all));
  holds(2, shared(all));
  EXPECT_TRUE(bed->can_grant(id(1), shared(all), {.after_unlock = true}));
  writers_wait();
  EXPECT_TRUE(bed->can_grant(id(1), shared(all), {}));
  EXPECT_FALSE(bed->can_grant(id(1), shared(all), {.after_unlock = true}));
}

TEST_F(LockCrowds, RingsThroughQueueOrderAreAllUndoneByOneSearch) {
  holds(1, shared(all));
  waits(2, exclusive(all));
  for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, shared(other));
  readers_wait();
  waits(1, exclusive(other));
  EXPECT_EQ(break_rings(), kCrowd);
  EXPECT_EQ(grants(), kCrowd);
}

TEST_F(LockCrowds, OfSharersThatAllWantItForThemselvesOnlyTheFirstIsLeft) {
  holders_share(all);
  for (int64_t each = 0; each < kCrowd; ++each) waits(kHolders + each, exclusive(all));
  EXPECT_EQ(break_rings(), kCrowd - 1);
  EXPECT_TRUE(bed->is_waiting(id(kHolders)));
}

TEST_F(LockCrowds, MarksThatWereOverruledWarnNobodyButANewOneDoes) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(1, exclusive(all.child(each)));
  bed.begin_entry(100ms);
  bed->unlock_all(id(1), Freeing::expired);
  holds(2, exclusive(all));
  leaves(2);
  EXPECT_FALSE(bed.lock(id(3), shared(all)).value().flag);
  holds(3, exclusive(all.child(kCrowd)));
  bed->unlock_all(id(3), Freeing::expired);
  EXPECT_TRUE(bed.lock(id(4), shared(all)).value().flag);
}

TEST_F(LockCrowds, ASearchCountsHoldersAndNotTheirLocks) {
  for (int64_t name = 0; name < 10'000; ++name) holds(1, exclusive(all.child(name)));
  holds(2, exclusive(other));
  waits(2, shared(all));
  EXPECT_LT(search_for_rings(bed->waits()).steps, 20U);
}

TEST_F(LockCrowds, ManyWaitersAboveManyEndedLocksAreGrantedAtOnce) {
  for (int64_t name = 0; name < 10'000; ++name) holds(1, exclusive(all.child(name)));
  readers_wait();
  bed.begin_entry(100ms);
  bed->unlock_all(id(1), Freeing::expired);
  const std::vector<Grant> granted = bed.take_grants();
  EXPECT_EQ(std::ranges::count_if(granted, [](const Grant& each) { return each.result.flag; }), kCrowd);
  EXPECT_GT(bed->counts().ended_holds, 9000U);
}

}  // namespace
}  // namespace larch::state
