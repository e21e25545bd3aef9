#include "tree/operations.h"
#include "unit/tree/generators.h"

namespace larch {
namespace {

const Key kKey = Key::of("A");

std::vector<std::string> split(std::string text, const std::string& delimiter) {
  std::vector<std::string> pieces;
  for (size_t end = text.find(delimiter); end != std::string::npos; end = text.find(delimiter)) {
    pieces.push_back(text.substr(0, end));
    text.erase(0, end + delimiter.size());
  }
  pieces.push_back(text);
  return pieces;
}

TEST(Updates, SetPieceAgreesWithSplittingAndJoining) {
  for_all([] {
    const std::string old = text_of("a^", 9);
    const std::string delimiter = "^" + text_of("a^", 1);
    const int first = between(1, 5);
    const int last = between(first, 6);
    auto pieces = split(old, delimiter);
    pieces.resize(std::max(pieces.size(), static_cast<size_t>(last)));
    *pieces.erase(pieces.begin() + first - 1, pieces.begin() + last - 1) = "new";
    std::string expected;
    for (const std::string& piece : pieces) expected += delimiter + piece;
    RC_ASSERT(updated_value(SetPiece{kKey, "new", delimiter, first, last}, old).value_or("none") ==
              expected.substr(delimiter.size()));
  });
}

TEST(Updates, SetExtractPadsWithSpaces) {
  for_all([] {
    const std::string old = text_of("ab", 6);
    const auto first = static_cast<size_t>(between(1, 8));
    const auto count = static_cast<size_t>(between(1, 4));
    std::string expected = old;
    expected.resize(std::max(old.size(), first - 1), ' ');
    const SetExtract set{kKey, "new", static_cast<int64_t>(first), static_cast<int64_t>(first + count - 1)};
    RC_ASSERT(updated_value(set, old).value_or("none") == expected.replace(first - 1, count, "new"));
  });
}

TEST(Updates, AnEmptyRangeChangesNothing) {
  EXPECT_EQ(updated_value(SetPiece{kKey, "x", "^", 3, 2}, std::nullopt), std::nullopt);
  EXPECT_EQ(updated_value(SetExtract{kKey, "x", -2, 0}, "old"), "old");
  EXPECT_EQ(updated_value(SetExtract{kKey, "x", INT64_MIN, 1}, "old"), "xld");
}

TEST(Updates, AnEmptyDelimiterReplacesOrAppends) {
  EXPECT_EQ(updated_value(SetPiece{kKey, "x", "", 1, 1}, "old"), "x");
  EXPECT_EQ(updated_value(SetPiece{kKey, "x", "", 2, 2}, "old"), "oldx");
}

TEST(Updates, AValueCannotGrowPastTheLimit) {
  const auto status_at = [](int64_t first) {
    const Status piece = status_of([&] { updated_value(SetPiece{kKey, "x", "^", first, INT64_MAX}, ""); });
    EXPECT_EQ(status_of([&] { updated_value(SetExtract{kKey, "x", first, INT64_MAX}, ""); }), piece);
    return piece;
  };
  EXPECT_EQ(status_at(kMaxValueBytes), Status::ok);
  EXPECT_EQ(status_at(kMaxValueBytes + 1), Status::limit);
  EXPECT_EQ(status_at(INT64_MAX), Status::limit);
}

TEST(Updates, AMergeIntoItsOwnAncestorOrDescendantIsInvalid) {
  EXPECT_EQ(status_of([] { check(Merge{kKey, kKey.child(1)}); }), Status::invalid);
  EXPECT_EQ(status_of([] { check(Merge{kKey.child(1), kKey}); }), Status::invalid);
  EXPECT_EQ(status_of([] { check(Merge{kKey, kKey}); }), Status::ok);
}

TEST(Updates, AnAtomicGroupIsBounded) {
  Atomic group{{}, std::vector<Update>(kMaxAtomicSteps, Kill{kKey})};
  EXPECT_EQ(status_of([&] { check(group); }), Status::ok);
  group.conditions.push_back({kKey});
  EXPECT_EQ(status_of([&] { check(group); }), Status::limit);
  group.updates.assign(2, Set{kKey, std::string(kMaxValueBytes, 'v')});
  EXPECT_EQ(status_of([&] { check(group); }), Status::limit);
}

}  // namespace
}  // namespace larch
