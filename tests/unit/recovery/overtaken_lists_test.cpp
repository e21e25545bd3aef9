#include "recovery/lost_writes/overtaken_lists.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

using consensus::Epoch;
using testing::HasSubstr;
using testing::Not;

// A server had entries 11 and 12 of term 3, and a deposit. It listed them for the promotion of term 100.
const std::string kOvertakenList =
    "; What server 4 had, and the promotion that began epoch 1 lost. Oldest first.\n" +
    ListBasis{{{12}, {3}}, {}, {100}}.to_line() + R"(

; 2027-01-10T02:14:07.512Z entry 11, session 5: user "", program " entry 99", process 1 on ""
set ^A=1

; 2027-01-10T02:14:07.513Z entry 12, session 5: user "", program "", process 1 on ""
set ^B=1
kill ^B(1)

; 2027-01-10T02:14:07.514Z entry 13, session 6: user "", program "", process 1 on ""
set ^C=1
; An operator asked to "revoke agent-1"

; 4 lost writes, and 1 operators' actions
)";

consensus::Epochs begun_after(uint64_t entry, uint64_t entrys_term, uint64_t term = 200) {
  return {{Epoch{1, Epoch::Cause::promotion, {entry}, {term}, {}, {entrys_term}, {entry}}}};
}

TEST(OvertakenLists, OneWhoseEpochServesOrIsYetToApplyStays) {
  EXPECT_EQ(corrected(kOvertakenList, begun_after(10, 3, 100)), kOvertakenList);
  EXPECT_EQ(corrected(kOvertakenList, {}), kOvertakenList);
}

TEST(OvertakenLists, WhatTheWinnerKeptIsStruckOutOnce) {
  const std::string left = corrected(kOvertakenList, begun_after(11, 3));
  EXPECT_THAT(left, Not(HasSubstr("^A")));
  EXPECT_THAT(left, Not(HasSubstr(kMayHaveSurvived)));
  EXPECT_THAT(left, testing::EndsWith("agent-1\"\n\n; 3 lost writes, and 1 operators' actions\n"));
  EXPECT_EQ(corrected(left, begun_after(11, 3)), left);
}

TEST(OvertakenLists, ADepositStaysWithAWarningIfTheWinnerHasLaterEntries) {
  const std::string left = corrected(kOvertakenList, begun_after(20, 3));
  EXPECT_THAT(left, HasSubstr(kMayHaveSurvived));
  EXPECT_THAT(left, testing::EndsWith("\nset ^C=1\n; 1 lost writes\n"));
}

TEST(OvertakenLists, AFileIsRewrittenAndGoesOnceItIsEmpty) {
  const storage::Scratch scratch;
  storage::DataFolder folder(scratch / "data", {"cluster", {4}}, {.witness_folder = scratch.path()});
  const storage::Path path = folder.lost_writes_file({100});
  replace_file(path, kOvertakenList);
  correct_lists(folder, begun_after(11, 3));
  EXPECT_EQ(read_file(path), corrected(kOvertakenList, begun_after(11, 3)));
  correct_lists(folder, begun_after(30, 4, 300));
  EXPECT_TRUE(folder.lost_writes_files().empty());
}

}  // namespace
}  // namespace larch::recovery
