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
std::string parsed(std::string_view file, size_t bytes_per_read = 3, Hints hints = {}) {
  Parser parser(
      [&](std::span<char> buffer) {
        const size_t size = file.copy(buffer.data(), std::min(bytes_per_read, buffer.size()));
        file.remove_prefix(size);
        return size;
      },
      hints);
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
  for (const char* file : {"Other exporter\n2020-01-01 ZWR\n", "label\nZWR", "label\n3 May 2021\n\n"}) {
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
  EXPECT_THAT(parsed("^A=$C(8232)\n"), HasSubstr("--charset UTF-8"));
  EXPECT_THAT(parsed("x\nZWR\n^A=$C(8232)\n"), StartsWith("line 3: expected a character code"));
}

TEST(Parser, WithNoHeaderTheCharacterSetIsNeverGuessed) {
  const std::string file = "^A=\"co\"_$C(173)_\"op\"\n";
  EXPECT_THAT(parsed(file), StartsWith("line 1: no header names the character set"));
  EXPECT_EQ(parsed(file, 3, {Dialect::utf8_extract}), "^A=\"co\xc2\xadop\"\n");
  EXPECT_EQ(parsed(file, 3, {Dialect::extract}), "^A=\"co\xadop\"\n");
  // Only M mode writes these.
  for (const std::string bytes : {"^A=\"\xe2\"_$C(130)_\"\xac\"\n^B=$C(130)\n", "^A=$C(9,255)\n"}) {
    EXPECT_EQ(parsed(bytes), bytes);
  }
}

TEST(Parser, AUtf8ExtractHoldsOnlyCharactersThatGtmCanRead) {
  std::string line;
  append_zwr_line(
      {Key::of("A", "\u0141").bytes, true, "5\u20ac\n\xe2\x82\u0085\u2028\uffff\xc0\x80\U0001F600"}, line,
      Dialect::utf8_extract);
  EXPECT_EQ(line,
            "^A(\"\u0141\")=\"5\u20ac\"_$C(10)_$ZCH(226,130)_$C(133,8232)_$ZCH(239,191,191,192,128)"
            "_\"\U0001F600\"\n");
}

TEST(Parser, ALabelThatLooksLikeANodeIsStillALabel) {
  const std::string go = "^A(1)\none\n^A(2,\"b\")\n22\n";
  for (const std::string header :
       {"^A\n09-FEB-2021  08:15:00 GO\n", "^A\nGT.M 09-FEB-2021 08:15:00\n",
        "^A(1)\r\n9 Feb 2021   8:15 AM   Cache\r\n", "ward=7\n2021-02-09\n", "^A and ^B\n9 February 2021\n",
        "^A=1\nFeb 9, 2021\n", " 8:15 AM  9-FEB-21\n^A\n"}) {
    EXPECT_EQ(parsed(header + go), kNodes) << header;
  }
  for (const std::string header : {"^A(1)\n09-FEB-2021 08:15:00 ZWR\n", "^A=1\n2021-02-09 ZWR\n"}) {
    EXPECT_EQ(parsed(header + std::string(kNodes)), kNodes) << header;
  }
}

TEST(Parser, AFirstValueThatMayBeAHeadersDateNeedsTheUsersWord) {
  const std::string file = "^DUE\n2021-02-09\n";
  EXPECT_THAT(parsed(file), StartsWith("line 1: the first two lines may be a label and a date"));
  EXPECT_EQ(parsed(file, 3, {.no_header = true}), "^DUE=\"2021-02-09\"\n");
  EXPECT_EQ(parsed("^DUE\nrent^2021-02-09\n"), "^DUE=\"rent^2021-02-09\"\n");
}

TEST(Parser, SoDoesATimeInMupipsFormThatNamesNoExporter) {
  for (const std::string value : {"09-FEB-2021  08:15:00", "09-FEB-2021 08:15 seen"}) {
    EXPECT_THAT(parsed("^VISIT(1)\n" + value + "\n^VISIT(2)\nsecond\n"),
                HasSubstr("may be a label and a date"));
  }
}

TEST(Parser, OurOwnExtractMayGainNodesButNotLoseThem) {
  const std::string header = zwr_header(Dialect::utf8_extract, 2);
  EXPECT_EQ(parsed(header + "^A=1\n^B=2\n^C=3\n"), parsed("^A=1\n^B=2\n^C=3\n"));
  EXPECT_THAT(parsed(header + "^A=1\n"), HasSubstr("line 4: the extract is cut short"));
  EXPECT_THAT(parsed(header + "^A=1\n^B=\"give 5 mg\""), HasSubstr("line 4: the line has no end"));
  EXPECT_THAT(parsed(header), HasSubstr("cut short"));
  EXPECT_THAT(parsed(header.substr(0, header.find('\n') + 1)), HasSubstr("cut short"));
}

TEST(Parser, ALineAfterTheDateThatMayBeALabelOrANodeIsNotGuessedAt) {
  for (const std::string rest : {"\n^A(2)\ntwo\n", "*\n*\n", "***DONE***\n", "^A(2)\n^A(3)\nthree\n"}) {
    EXPECT_THAT(parsed("9 Feb 2021\n^A\n^A(1)\n" + rest), HasSubstr("may be a label or a node")) << rest;
  }
}

TEST(Parser, EndMarkersArePassedOver) {
  EXPECT_EQ(parsed("x\ny\n^A(1)\none\n^A(2,\"b\")\n22\n\n*** END ***\n"), kNodes);
  EXPECT_EQ(parsed("x\ny\n^A(1)\nx\n*\n*\n^AB\ny\n*\n*\n**\n**\n"), "^A(1)=\"x\"\n^AB=\"y\"\n");
}

TEST(Parser, AStarredLineWhereNoGlobalEndsIsNotDropped) {
  for (const std::string rest : {"*** END ***\n^A(2)\nx\n", "*\n*\n^A(2)\nx\n", "*\n*\n\n^A\nx\n",
                                 "*\n^B\nx\n", "*\n*** STOPPED ***\n", "*\n*\nmore\n"}) {
    EXPECT_THAT(parsed("x\ny\n^A(1)\nreport\n" + rest), StartsWith("line 4: a starred line follows")) << rest;
  }
}

TEST(Parser, TextWithNoNodeAndNoExportersHeaderIsNotAnExtract) {
  for (const char* file :
       {"503 Service Unavailable", "Error\nAccess denied\n\n", "\n\n",
        "{\"time\": \"2021-02-09\", \"error\": \"gone\"}\n", "Dear reader,\nthis is\na letter.\n"}) {
    EXPECT_THAT(parsed(file), HasSubstr("not an extract")) << file;
  }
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

TEST(Parser, AFirstNodeBehindAPromptOrAControlIsNotMistakenForAHeader) {
  for (const std::string junk : {"\f", "\x1b[H\x1b[J", "\xc2\xa0", "\xc3\xaf\xc2\xbb\xc2\xbf", "GTM>"}) {
    EXPECT_THAT(parsed(junk + "^A(1)=1\n^A(2)=2\n"), StartsWith("line 1: ")) << junk;
    EXPECT_THAT(parsed(junk + "^A\none\n^A(2)\ntwo\n"), StartsWith("line 1: ")) << junk;
  }
  EXPECT_THAT(parsed("GTM> ^A=1\n^A(2)=2\n"), StartsWith("line 1: "));
  EXPECT_EQ(parsed("Backup of ^A(1)\n^A(1)=1\n"), parsed("^A(1)=1\n"));
}

TEST(Parser, AFileOfAnotherKindIsRefusedByName) {
  EXPECT_THAT(parsed("\xff\xfe^\0A\0"s), HasSubstr("UTF-16"));
  EXPECT_THAT(parsed("\x1f\x8b\x08\n\0\0"s), HasSubstr("compressed"));
  EXPECT_THAT(parsed("d\nGDS BINARY\0\0"s), HasSubstr("not text"));
  EXPECT_THAT(parsed("<?xml version=\"1.0\"?>\n<Export>\n"), HasSubstr("XML export"));
  EXPECT_THAT(parsed("\n<!doctype html>\n"), HasSubstr("web page"));
  EXPECT_THAT(parsed("Saved on Feb 09, 2021\nA patch\n**KIDS**:ZZ*1.0*1^\n\n"), HasSubstr("KIDS build"));
  EXPECT_THAT(parsed("x\nZWR\n^App.Data(1)=1\n"), StartsWith("line 3: a global's name can't hold a dot"));
  EXPECT_THAT(parsed("^|\"other.gld\"|A=1\n"), HasSubstr("can't name another"));
  EXPECT_THAT(parsed(""), HasSubstr("empty"));
  EXPECT_THAT(parsed("^A \nvalue \n"), HasSubstr("padded"));
  EXPECT_THAT(parsed("x\rZWR\r^A=1\r"), HasSubstr("CR alone"));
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

TEST(Parser, NoPartOfAWrappedLineIsGivenOut) {
  const std::string go = "notes\nGT.M 02-MAR-2026 10:15:00\n";
  const std::string full(2044, 'x');
  std::string wide;
  for (int count = 0; count < 2044; ++count) wide += "\u00e9";
  const std::string digits = "^N(1)=" + std::string(2038, '1');
  const std::string joined = "^N(1)=\"" + std::string(32759, 'x') + '"';
  for (const std::string& file :
       {go + "^N(1)\n" + full + "\n^REST\n^N(2)\nshort\n", go + "^N(1)\n" + wide + "\nrest\n",
        "^N(1)\n" + full + "\n^1^2\n", digits + "\n23\n", go + digits + "\n23\n",
        joined + "\n_$C(9)\n^N(2)=2\n"}) {
    EXPECT_THAT(parsed(file, 999), AllOf(StartsWith("line "), HasSubstr("wrapped"))) << file.substr(0, 60);
  }
  for (const std::string& file : {"^N(1)\n" + full + "\n^N(2)\nshort\n", joined + "\n\n^N(2)=2\n", joined,
                                  go + "^N(1)=\"" + std::string(2036, 'x') + "\"\n^N(2)=2\n"})
    EXPECT_THAT(parsed(file, 999), AllOf(StartsWith("^N(1)="), Not(HasSubstr("line "))));
}

TEST(Parser, AGoValueThatNoReferenceFollowsIsNotGivenOut) {
  EXPECT_THAT(parsed("^A\n1\n^B\nfirst line\n\nthird line\n"), StartsWith("^A=\"1\"\nline 4: no valid"));
  EXPECT_THAT(parsed("Saved by %GS\norders\n^ORD\n\n(1)\nsaline\n"),
              AllOf(StartsWith("line 4"), HasSubstr("RSM's %GS")));
}

TEST(Parser, NorIsOneThatBlankLinesFollow) {
  const std::string mupip = "label\n05-JAN-2027  10:52:00\n";
  const std::string percent_go = "label\nGT.M 05-JAN-2027 10:52:00\n";
  for (const std::string& file :
       {"^A\nx\n\n^B\ny\n"s, "^A\nx\r\n\n^B\ny\n"s, "^A\n\n\n^B\ny\n"s, "^A\nx\n \t\n^B\ny\n"s, "^A\nx\n \n"s,
        "^A\nx\n\n\n^B\ny\n"s, "^A\nx\n\n"s, "^A\nx\n*** STOPPED ***\n^B\ny\n"s,
        percent_go + "^A\nx\n\n\n^B\ny\n", "^A\nx" + std::string(30, '\n') + "^B\ny\n", mupip + "^A\nx\n\n",
        mupip + "^A\nx\n***\n^B\ny\n", percent_go + "^A\nx\n\n\n\n"}) {
    EXPECT_THAT(parsed(file), AllOf(StartsWith("line "), HasSubstr("follows this value"))) << file;
  }
  for (const std::string& file :
       {mupip + "^A\nx\n", mupip + "^A\nx\n\x1a", percent_go + "^A\nx\n\n\n", percent_go + "^A\nx\n\n"})
    EXPECT_EQ(parsed(file), "^A=\"x\"\n") << file;
}

constexpr const char* kOfMupip = "label\n05-JAN-2027  10:52:00";
constexpr const char* kOfPercentGo = "label\nGT.M 05-JAN-2027 10:52:00";

TEST(Parser, NorIsOneThatAReferenceOutOfOrderFollows) {
  for (const std::string header : {kOfMupip, kOfPercentGo}) {
    const std::string start = header + "\n^ALG(9)\npenicillin\n^NOTE(2)\nfirst line\n";
    for (const std::string rest : {"^ALG(9)\nnone\n^NOTE(3)\nx\n", "^ALG(8)\nnone\n", "^NOTE(1)\nnone\n",
                                   "^NOTE(2)\nnone\n", "^NOTE(7)\nnone\n^NOTE(3)\nx\n",
                                   "^NOTE(3)\nnone\n^NOTE(3)\nx\n", "^Z(1)\na\n^Z(2)\nb\n^NOTE(3)\nx\n"}) {
      EXPECT_THAT(parsed(start + rest),
                  AllOf(StartsWith("^ALG(9)=\"penicillin\"\nline "), HasSubstr("out of order")))
          << rest;
    }
    // `mupip extract -select` takes the globals in any order.
    EXPECT_THAT(parsed(start + "^NOTE(10)\n^ALG(1)\n^B\nx\n"), testing::EndsWith("^B=\"x\"\n"));
  }
  EXPECT_EQ(parsed("^A(2)\nx\n^A(1)\ny\n"), "^A(2)=\"x\"\n^A(1)=\"y\"\n");
}

TEST(Parser, AnExportersLastLineMustHaveAnEnd) {
  for (const std::string header : {kOfMupip, kOfPercentGo, "label\n5 Jan 2027 10:52"}) {
    for (const char* rest : {"\n^A\n1\n^DOSE\n125", " ZWR\n^A=\"1\"\n^NOTE=\"give penicillin\""})
      EXPECT_THAT(parsed(header + rest), AllOf(StartsWith("^A=\"1\"\nline "), HasSubstr("has no end")))
          << header << rest;
  }
}

TEST(Parser, AGlobalWhoseNumbersSortAsTextIsRefused) {
  const std::string header = kOfMupip;
  for (const char* rest :
       {" ZWR\n^BED(\"10\")=\"b\"\n", " ZWR\n^BED(\"a\",\"-.5\")=\"b\"\n", "\n^BED(\"10\")\nb\n"})
    EXPECT_THAT(parsed(header + rest), StartsWith("line 3: ^BED has a number in quotes")) << rest;
  const std::string text = "^BED(\"010\",\"1\"_$C(9),\"a,\"\"1\"\"\")=\"(\"\"1\"\")\"\n";
  EXPECT_EQ(parsed(header + " ZWR\n" + text), text);
}

TEST(Parser, ABlockExportIsNamed) {
  EXPECT_THAT(parsed("\x06\0\0\0~%GOF~\x0f\0\x01\0\x03\x01\0\n\r"s), HasSubstr("block export (%GOF)"));
  EXPECT_EQ(parsed("^A=\"~%GOF~\"\n"), "^A=\"~%GOF~\"\n");
}

}  // namespace
}  // namespace larch::extract
