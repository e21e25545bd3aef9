#include "extract/parser.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace larch::extract {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kNodes = "^A(1)=\"one\"\n^A(2,\"b\")=\"22\"\n";

// The nodes as ZWR lines, and then any error.
std::string parsed(std::string_view file, size_t bytes_per_read = 3) {
  Parser parser([&](std::span<char> buffer) {
    const size_t size = file.copy(buffer.data(), std::min(bytes_per_read, buffer.size()));
    file.remove_prefix(size);
    return size;
  });
  std::string out;
  try {
    while (const auto node = parser.next()) append_zwr_line({node->key.bytes, true, node->value}, out);
  } catch (const Error& error) {
    out += fmt::format("line {}: {}", parser.line_number(), error.what());
  }
  return out;
}

TEST(Parser, AnyExportersHeaderOrNoneIsPassedOver) {
  for (const std::string header : {"", "\n", "ZWR\n", "label\nZWR\n", "\n\n", "label\n",
                                   "^A\n1-JAN-2020 ZWR\n", "Export: ^A(1)=\ndate ZWR \n", "my ZWR\ndate\n",
                                   "label\ndate\n\n", "title\n\nlabel\ndate ZWR\n", "\xef\xbb\xbf"}) {
    EXPECT_EQ(parsed(header + std::string(kNodes)), kNodes) << header;
  }
}

TEST(Parser, LineEndsAndSpellingsMakeNoDifference) {
  for (const char* file : {"x\r\nZWR\r\n^A(1)=\"one\"\r\n^A(2,\"b\")=\"22\"\r\n\r\n \r\n\x1a",
                           "^A(\"1\")=$c(111)_$ZCH(110)_\"e\" \n\n  ^A(2,\"b\")=22",
                           "label\ndate\n^A(1)\none\n^A(2,\"b\")\n22\n\n\n",
                           "^A(1)\r\none\r\n^A(2,\"b\")\r\n22\r\n**\r\n**\r\n"}) {
    EXPECT_EQ(parsed(file), kNodes) << file;
  }
}

TEST(Parser, AHeaderAloneIsAnEmptyExtract) {
  for (const char* file : {"Other exporter\n2020-01-01 ZWR\n", "label\nZWR", "label\ndate\n\n"}) {
    EXPECT_EQ(parsed(file), "") << file;
  }
}

TEST(Parser, AGoValueIsTakenAsItStands) {
  EXPECT_EQ(parsed("^A\n\n^B\n^C=1 \r\n^D\n*\n"), "^A=\"\"\n^B=\"^C=1 \"_$C(13)\n^D=\"*\"\n");
}

TEST(Parser, ABareNumberKeepsEveryCharacter) {
  EXPECT_EQ(parsed("^A(01)=007\n^A(2)=12345678901234567890123\n"),
            "^A(\"01\")=\"007\"\n^A(2)=\"12345678901234567890123\"\n");
}

TEST(Parser, CharactersAreCodePointsOnlyUnderAUtf8Label) {
  EXPECT_EQ(parsed("GT.M MUPIP EXTRACT UTF-8\nZWR\n^A=$C(233,8232,128512)_$ZCH(233)\n"),
            parsed("^A=\"\u00e9\u2028\U0001F600\xe9\"\n"));
  EXPECT_THAT(parsed("^A=$C(8232)\n"), StartsWith("line 1: expected a character code"));
}

TEST(Parser, ABadLineIsNamedAndEndsTheFile) {
  for (const std::string line :
       {"^B(1=2", "^B=\"cut", "^B=1E3", "^B", "^B=", "B=1", "^B(\"\")=1", "^B=1,2"}) {
    EXPECT_THAT(parsed("x\nZWR\n" + std::string(kNodes) + "\n" + line + "\n^C=1\n"),
                StartsWith(std::string(kNodes) + "line 6: "))
        << line;
  }
  EXPECT_EQ(parsed("x\ny\n^A\n"), "line 3: the file ends before this reference's value");
}

TEST(Parser, ADamagedFirstNodeIsNotMistakenForAHeader) {
  for (const std::string line : {"A(1)=2", "A=2", "A(1)", "\"^A(1)=2\"", "^A(1=2", "^", "x^A(1)=2"}) {
    EXPECT_THAT(parsed(line + "\n" + std::string(kNodes)), StartsWith("line 1: ")) << line;
  }
}

TEST(Parser, AFileOfAnotherKindIsRefusedByName) {
  EXPECT_THAT(parsed("\xff\xfe^\0A\0"s), HasSubstr("UTF-16"));
  EXPECT_THAT(parsed("\x1f\x8b\x08\0\0"s), HasSubstr("not text"));
  EXPECT_THAT(parsed(""), HasSubstr("empty"));
  EXPECT_THAT(parsed("^A \nvalue \n"), HasSubstr("padded"));
  EXPECT_THAT(parsed("x\rZWR\r^A=1\r"), HasSubstr("CR alone"));
  EXPECT_THAT(parsed("Dear reader,\nthis is\na letter.\n"), StartsWith("line 3: expected a reference"));
}

TEST(Parser, TheLongestValueLoadsAndALongerOneIsRefused) {
  std::string value;
  while (value.size() < kMaxValueBytes) value += "\"\xff";
  std::string line;
  append_zwr_line({Key::of("A").bytes, true, value}, line);
  EXPECT_TRUE(parsed(line, SIZE_MAX) == line);
  EXPECT_THAT(parsed("^A\n" + value + "x\n", SIZE_MAX), HasSubstr("the limit is 1048576"));
  EXPECT_THAT(parsed(std::string(kMaxLineBytes + 1, 'x'), SIZE_MAX),
              StartsWith("line 1: the line is longer"));
}

}  // namespace
}  // namespace larch::extract
