#include "fill/pieces.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace larch::fill {
namespace {

std::string letter(uint8_t number) { return {static_cast<char>('a' + number % 16)}; }

RC_GTEST_PROP(Pieces, CoverExactlyWhatIsNotLeftOut,
              (const std::vector<std::pair<uint8_t, uint8_t>>& writes)) {
  wire::Fill fill{.span = {"c", "n"}, .cuts = {"e", "h", "i"}};
  std::vector<Span> spans;
  for (const auto& [begin, end] : writes) {
    if (spans.size() < 4) spans.push_back({letter(begin), letter(end)});
  }
  leave_out(fill, spans);
  const std::vector<Span> pieces = pieces_of(fill);
  RC_ASSERT(std::ranges::none_of(pieces, &Span::empty));
  for (uint8_t number = 0; number < 16; ++number) {
    const auto holds = [&](const Span& span) { return span.contains(letter(number)); };
    const bool leased = holds(fill.span) && std::ranges::none_of(spans, holds);
    RC_ASSERT(std::ranges::count_if(pieces, holds) == (leased ? 1 : 0));
  }
}

TEST(Pieces, AreCutBetweenRecordsAtTheFilesDepth) {
  Nodes nodes;
  for (const int record : {1, 2}) {
    for (const int field : {1, 2, 3}) nodes.add({Key::of("PS", 55, record, field).bytes, true, "value"});
  }
  EXPECT_THAT(cuts_in(nodes, 25, 1), testing::ElementsAre(Key::of("PS", 55, 2).bytes));
}

}  // namespace
}  // namespace larch::fill
