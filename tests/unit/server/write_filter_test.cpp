#include "server/write_filter.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

const std::vector<Span>& spans() {
  static const std::vector<Span> all = {Span::node(Key::of("PAT", 7, "name")),
                                        Span::subtree(Key::of("PAT", 7)),
                                        Span::subtree(Key::of("PAT", 8)),
                                        {Key::of("PAT", 7).bytes, Key::of("PAT", 9).bytes},
                                        Span::node(Key::of("PAT")),
                                        Span::subtree(Key::of("PAT")),
                                        Span::subtree(Key::of("DD", 7)),
                                        {Key::of("DD").bytes, Key::of("ZZ").bytes}};
  return all;
}

TEST(WriteFilters, MissNoWriteThatOverlaps) {
  for (const Span& written : spans()) {
    WriteFilter filter;
    filter.note(Home::of(written), 5);
    for (const Span& read : spans()) {
      if (read.overlaps(written)) {
        EXPECT_EQ(filter.last_write(Home::of(read)), 5);
      }
    }
  }
}

TEST(WriteFilters, ClearMostChartsAfterThousandsOfWritesToOthers) {
  WriteFilter filter;
  for (int patient = 1; patient <= 2000; ++patient)
    filter.note(Home::of(Span::node(Key::of("PAT", patient, 0))), patient);
  int cleared = 0;
  for (int patient = 5001; patient <= 6000; ++patient) {
    if (filter.last_write(Home::of(Span::subtree(Key::of("PAT", patient)))) == 0) ++cleared;
  }
  EXPECT_GT(cleared, 900);
}

}  // namespace
}  // namespace larch::server
