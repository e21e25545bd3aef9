#include "tree/zwr.h"

#include <gmock/gmock.h>

#include "tree/operations.h"
#include "unit/tree/generators.h"

namespace larch {
namespace {

using testing::StrEq;
using testing::ThrowsMessage;

TEST(Zwr, ReadsBackWhatItWrites) {
  for_all([] {
    const std::string text = any_text();
    RC_ASSERT(parse_literal(format_literal(text)) == text);
    const Key key = Key::of("%A1", text, any_text());
    RC_ASSERT(parse_reference(format_reference(key)).bytes == key.bytes);
  });
}

TEST(Zwr, WritesAsZwriteDoes) {
  EXPECT_EQ(format_reference(Key::of("A", "-.5", "0.5", "say \"hi\"\r\n", "")),
            R"(^A(-.5,"0.5","say ""hi"""_$C(13,10),""))");
  EXPECT_EQ(format_literal("\x9f\xa0\xff"), "$C(159)_\"\xa0\"_$C(255)");
  EXPECT_THAT(format_literal(std::string(257, '\t')), testing::EndsWith(",9)_$C(9)"));
}

TEST(Zwr, ABareNumberIsEvaluatedAndAQuotedOneIsNot) {
  EXPECT_EQ(parse_reference(R"(^A(007,1E2,-0.50,"007","7",$c(65)_1))"),
            Key::of("A", 7, 100, "-.5", "007", 7, "A1"));
}

TEST(Zwr, ALockNameWithoutACaretNamesNoGlobal) {
  EXPECT_EQ(parse_lock_name("L(1)"), Key::of(local_lock_name("L"), 1));
  EXPECT_EQ(format_reference(parse_lock_name("L(1)")), "L(1)");
  EXPECT_EQ(parse_lock_name("^L(1)"), Key::of("L", 1));
}

TEST(Zwr, AMistakeIsPlacedByColumnAndNotQuoted) {
  EXPECT_THAT([] { parse_reference("^PAT(7,name)"); },
              ThrowsMessage<Error>(StrEq("expected a number, a quoted string or $C(...) at column 8")));
  for (const char* text : {"", "A", "^", "^A(", "^A()", "^A(1", "^A(1,)", "^A(1))", "^A(\"x)", "^A($C(256))",
                           "^A(-)", "^A(.)", "^A($X(1))", "^A(1_)", "^A B"}) {
    EXPECT_EQ(status_of([&] { parse_reference(text); }), Status::invalid) << text;
  }
}

}  // namespace
}  // namespace larch
