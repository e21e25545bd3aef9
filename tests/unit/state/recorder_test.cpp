#include "support/copy_by_changes.h"
#include "unit/state/driver.h"

namespace larch::state {
namespace {

MapReader::Map tree_of(Machine& machine) {
  MapReader::Map nodes;
  machine.read_tree([&](Reader& tree) {
    const auto cursor = tree.cursor(Span::subtree({}));
    for (bool found = cursor->seek("%"); found; found = cursor->next())
      nodes.emplace(cursor->key(), cursor->value());
  });
  return nodes;
}

std::vector<Command> random_transaction_in_parts(Dice& dice) {
  std::vector<Command> commands;
  Commit commit;
  commit.cover = {Span::subtree({})};
  for (; commit.parts == 0 || dice.one_in(2); ++commit.parts) {
    CommitPart part;
    part.position = commit.parts;
    part.bytes_in_all = 1 << 20;
    while (part.updates.size() < 6) part.updates.push_back(random_update(dice));
    commands.emplace_back(std::move(part));
  }
  commands.emplace_back(std::move(commit));
  return commands;
}

TEST(Recorder, ACopyByTheChangesEqualsTheTreeAfterEveryEntryOfEveryFormat) {
  std::map<feed::Cause, size_t> large_merges;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Driver driver(shrunken());
    std::vector<feed::Batch> batches;
    std::map<Index, MapReader::Map> trees;
    driver.machine().record_changes([&](feed::Batch&& batch) { batches.push_back(std::move(batch)); });
    driver.apply({{kAttachment, RaiseFormat{std::min<uint32_t>(1 + seed % 12, kNewestFormat)}}});
    Client client = driver.open();
    for (int step = 0; step < 300; ++step) {
      if (dice.one_in(3)) driver.apply({{kAttachment, MergeStep{}}}, 10ms);
      for (const Command& command :
           dice.one_in(8) ? random_transaction_in_parts(dice) : std::vector{random_write(dice)}) {
        for (int tries = 0; tries < 3 && driver.status(client, command) == Status::retry; ++tries)
          driver.finish_merges();
        trees[batches.back().last] = tree_of(driver.machine());
      }
    }

    // Only now, when the sources of the large merges have long since changed.
    MapReader::Map copy;
    feed::Place last{{}, 0, 0};
    for (const feed::Batch& batch : batches) {
      for (const feed::LargeMerge& large : batch.merges) ++large_merges[large.cause];
      batch.for_each_piece([&](const feed::Piece& piece) {
        feed::apply(copy, piece);
        feed::for_each<feed::NodeChange>(piece.changes, [&](const feed::NodeChange& change) {
          EXPECT_LT(std::exchange(last, piece.place_of(change)), piece.place_of(change));
        });
      });
      ASSERT_EQ(copy, trees.contains(batch.last) ? trees[batch.last] : copy);
    }
  }
  EXPECT_GT(large_merges[feed::Cause::merge], 100U);
  EXPECT_GT(large_merges[feed::Cause::set], 100U);
  EXPECT_GT(large_merges[feed::Cause::kill], 10U);
}

TEST(Recorder, AMembershipDoesNotChangeAnEntrysMarkSinceFormatSeven) {
  for (const uint32_t format : {6, 7}) {
    Driver driver;
    uint32_t mark = 0;
    driver.machine().record_changes([&](feed::Batch&& batch) {
      batch.for_each_piece([&](const feed::Piece& piece) { mark = piece.through.mark; });
    });
    driver.apply({{{}, RaiseFormat{format}}});
    driver.apply({{{}, Note{Stamp{5s}}}, {{}, Note{Members{}}}, {{}, RaiseFormat{format}}}, 1ms);
    EXPECT_EQ(mark, feed::mark_of_entry(format == 6 ? 0s : 5s, 1ms));
  }
}

}  // namespace
}  // namespace larch::state
