
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "state/views/verify_marks.h"
#include "storage/files/stop.h"
#include "storage/rocks/loose_tables.h"
#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

class ManyTables : public testing::Test {
 protected:
  static constexpr int kTables = 300;

  ManyTables() {
    if (exists(folder_)) return;
    std::vector<LooseTable> tables;
    for (int number = 0; number < kTables; ++number) {
      const Path path = scratch_ / std::to_string(number);
      TableWriter writer(path);
      writer.add(Key::of("A", number).bytes, "value");
      tables.push_back({path, writer.finish()});
    }
    make_store_of(tables, folder_);
  }

  static int nodes_in(Reader& store) {
    int nodes = 0;
    const auto cursor = store.cursor(Span::subtree({}));
    for (bool found = cursor->seek(""); found; found = cursor->next()) ++nodes;
    return nodes;
  }

  Path unread_table() const { return files_ending(folder_, ".sst").at(kTables / 2); }

  const DeathScratch scratch_;
  const Path folder_ = scratch_ / "store";
};

using ManyTablesDeathTest = ManyTables;

TEST_F(ManyTablesDeathTest, TheyNeedFewDescriptorsEvenIfEachHasACursor) {
  const auto read_all = [&] {
    const rlimit limit{48, 48};
    setrlimit(RLIMIT_NOFILE, &limit);
    RocksStore store(folder_, {});
    std::vector<std::unique_ptr<Cursor>> cursors;
    for (int number = 0; number < kTables; ++number)
      cursors.emplace_back(store.cursor(Span::subtree({})))->seek(Key::of("A", number).bytes);
    std::_Exit(nodes_in(store) == kTables ? 0 : 1);
  };
  EXPECT_EXIT(read_all(), testing::ExitedWithCode(0), "");
}

TEST_F(ManyTablesDeathTest, OneThatIsLostBeforeItsFirstReadIsNotPassedOver) {
  const auto read_all = [&] {
    RocksStore store(folder_, {});
    std::filesystem::remove(unread_table());
    nodes_in(store);
  };
  EXPECT_EXIT(read_all(), testing::ExitedWithCode(kDiskFailureExitCode), "is missing");
}

TEST_F(ManyTablesDeathTest, NorIsOneThatWontOpen) {
  const auto read_all = [&] {
    RocksStore store(folder_, {});
    const File table(unread_table(), O_WRONLY);
    table.write(table.size() - 4, "junk");
    nodes_in(store);
  };
  EXPECT_EXIT(read_all(), testing::ExitedWithCode(kDiskFailureExitCode), "can't be opened");
}

TEST_F(ManyTables, ADigestIsTheSameWhereverItIsCutAndSeesEachValue) {
  RocksStore store(folder_, {});
  const std::string whole = state::digest_of(store);
  const auto by_ranges = [&] {
    return state::digest_of(*store.pin(state::Grip::whole_scan), {}, store.landmarks());
  };
  ASSERT_EQ(store.landmarks().size(), kTables);
  EXPECT_EQ(by_ranges(), whole);
  store.write({.nodes = {{Key::of("A", kTables / 2).bytes, "other"}}});
  EXPECT_NE(by_ranges(), whole);
}

}  // namespace
}  // namespace larch::storage
