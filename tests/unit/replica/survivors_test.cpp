#include "replica/survivors.h"

#include "base/codec.h"
#include "state/entry.h"
#include "unit/storage/scratch.h"

namespace larch::replica {
namespace {

constexpr SessionId kSession{7};

// Entry n has call n.
consensus::Entry entry_at(Index index) {
  wire::Request request;
  request.session.id = kSession;
  request.number = {index.value};
  request.command = Update(Set{Key::of("A"), "1"});
  state::Entry contents;
  contents.inputs.push_back({{}, request});
  return {index, Term{1}, consensus::Payload(codec::encode(contents))};
}

// Its log ends at entry 3, and it has calls 3 and 4 in escrow. The cluster went on far beyond those.
class KeeperFarBehind : public testing::Test, private NewHistory {
 protected:
  Survivors find(bool seems_exact = false) {
    const storage::Identity identity{"cluster", {1}};
    const storage::FolderOptions options{.witness_folder = scratch_.path()};
    storage::DataFolder::form(scratch_ / "data", identity, {.members = {{.id = {1}}, {.id = {2}}}});
    const consensus::Deposits deposits{{.serial = 2}, {{kSession, {3}, {}, 1}, {kSession, {4}, {}, 2}}};
    storage::DataFolder(scratch_ / "data", identity, options)
        .write_log(std::array{
            consensus::WriteBatch{.deposits = deposits, .entries = {entry_at({2}), entry_at({3})}}});
    storage::DataFolder folder(scratch_ / "data", identity, options);
    return find_survivors(
        folder, {.kept = {3}, .is_exact = seems_exact, .loses_deposits = true, .follows = {10'000}}, *this);
  }

  std::optional<state::LastCalls> last_calls_;
  bool has_log_ = true;
  size_t reads_ = 0;

 private:
  std::vector<consensus::Entry> read_from(Index first) override {
    ++reads_;
    return has_log_ ? std::vector{entry_at(first)} : std::vector<consensus::Entry>();
  }
  std::optional<state::LastCalls> last_calls(Index /*entry*/) override { return last_calls_; }

  storage::Scratch scratch_;
};

TEST_F(KeeperFarBehind, ReadsTheLogOnlyUntilItHasFoundItsDeposits) {
  const Survivors found = find();
  EXPECT_TRUE(found.are_all && found.include(kSession, {3}) && found.include(kSession, {4}));
  EXPECT_EQ(reads_, 1);
}

TEST_F(KeeperFarBehind, AsksThoughItsOwnLogShowsNoKeeperAmongTheHeirs) {
  EXPECT_TRUE(find(true).include(kSession, {4}));
}

TEST_F(KeeperFarBehind, KnowsItsSurvivorsAfterTheLogHasGone) {
  has_log_ = false;
  last_calls_ = {.last_session = kSession, .lines = {{kSession, {4}}}};
  const Survivors found = find();
  EXPECT_TRUE(found.are_all && found.include(kSession, {4}) && found.include(kSession - 1, {9}));
  EXPECT_FALSE(found.include(kSession, {5}) || found.include(kSession + 1, {1}));
}

}  // namespace
}  // namespace larch::replica
