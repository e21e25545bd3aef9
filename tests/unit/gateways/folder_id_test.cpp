#include "gtm/setup/folder_id.h"

#include <gtest/gtest.h>

#include <set>

namespace larch::gtm {
namespace {

using Status = struct statx;

Status a_folder() {
  return {.stx_mask = STATX_INO | STATX_BTIME, .stx_ino = 2, .stx_btime = {7, 7}, .stx_dev_major = 8};
}

std::string id_of(const Status& status, const std::string& token = "1") {
  return folder_id(status, [&] { return token; });
}

TEST(FolderId, ACopyOfAVolumeAndALaterFolderHaveTheirOwn) {
  std::vector<Status> folders(6, a_folder());
  ++folders[1].stx_dev_major;
  ++folders[2].stx_dev_minor;
  ++folders[3].stx_ino;
  ++folders[4].stx_btime.tv_sec;
  ++folders[5].stx_btime.tv_nsec;
  std::set<std::string> ids;
  for (const Status& folder : folders) ids.insert(id_of(folder));
  EXPECT_EQ(ids.size(), folders.size());
}

TEST(FolderId, ATimeOfBirthCountsOnlyIfTheFileSystemKeepsIt) {
  Status first = a_folder();
  EXPECT_EQ(id_of(first, "1"), id_of(first, "2"));
  first.stx_mask = STATX_INO;
  Status second = first;
  ++second.stx_btime.tv_sec;
  EXPECT_EQ(id_of(first), id_of(second));
  EXPECT_NE(id_of(first, "1"), id_of(first, "2"));
  EXPECT_EQ(id_of(first, "$(a)\n").find_first_not_of("0123456789_"), std::string::npos);
}

}  // namespace
}  // namespace larch::gtm
