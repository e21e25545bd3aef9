#include "migration/check.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

namespace larch::migration {
namespace {

std::string found(std::string_view source) {
  std::string text;
  for (const Finding& finding : check_routine(source, {{"TMP", "^ZZ*"}})) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", advice_on(finding.concern).name, finding.what);
  }
  return text;
}

TEST(GtmCheck, AFindingHasItsLineAndColumn) {
  const auto findings = check_routine("pay(a,b) ; first\r\n\tif a do\r\n . write \"x y\" tstart ()\r\n", {});
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(findings[0].line, 3);
  EXPECT_EQ(findings[0].column, 16);
}

TEST(GtmCheck, TransactionsAreFoundInEverySpelling) {
  for (const char* line : {" TS", " ts:x>1  q", "L1 TSTART (a):serial", " quit:x  TStart *", " . . ts ()",
                           " x \"s a=1 ts ()\"", " x \"x \"\"ts\"\"\""}) {
    EXPECT_EQ(found(line), "transaction: TSTART") << line;
  }
  EXPECT_EQ(found(" tc  tre"), "transaction: TCOMMIT; transaction: TRESTART");
  EXPECT_EQ(found(" s $et=\"tro:$tlevel  q\""), "transaction: TROLLBACK");
}

TEST(GtmCheck, CodeIsFoundInEveryKindOfTrap) {
  for (const char* line :
       {R"( open f:(readonly:exception="tro"))", R"( u f:exc="tro")", R"( c f:EXCEPTION="tro")",
        R"( s $ztimeout="5:tro")", R"( s $ztimeout=n_":tro")", R"( s (old,$et)="tro")", R"( x ("tro"))",
        R"( s $ztim="5:tro")", R"x( s $ztimeout=n_":"_"tro:$tlevel")x", R"( x $s(a:"tro",1:""))",
        R"( x $g(code,"tro"))", R"( x "w 1"_$s(a:" tro",1:""))", R"( s $zstep="tro")", R"( zstep into:"tro")",
        R"( zb a^b:"tro":2)", R"( s $ztexit="tro")", R"( s $zte="tro")"}) {
    EXPECT_EQ(found(line), "transaction: TROLLBACK") << line;
  }
  EXPECT_EQ(found(" s (old,$zgbldir)=g"), "other-database: SET $ZGBLDIR");
  for (const char* line : {R"( o "tro":(exc="q":command="tro"))", R"( s a($et)="tro",(b,c)=$zgbldir)", " x (",
                           R"( x code("tro"))", R"( x $p(a,"tro"))", R"( x "s a="_"tro")", " zb a^b"})
    EXPECT_EQ(found(line), "") << line;
}

TEST(GtmCheck, CodeIsFoundInEachPieceOfAStringThatIsExecuted) {
  for (const char* line :
       {R"( xecute $piece("tro^w 1","^"))", R"( x $p("w 1;;tro",";;",n))",
        R"( x $s(a:$zpi("q|tro|q","|",n),1:""))", R"( x $p("tro",d))", R"( x $p("tro",""))"}) {
    EXPECT_EQ(found(line), "transaction: TROLLBACK") << line;
  }
  for (const char* line : {R"( x code($p("a^tro","^",n)))", R"( w $p("a^tro","^",n))", R"( x $p("tro"))",
                           R"( x "s a="_$p("b^tro","^",n))", " x $p"})
    EXPECT_EQ(found(line), "") << line;
}

TEST(GtmCheck, LabelsVariablesCommentsAndTextAreNotCode) {
  for (const char* line :
       {"TS ; TSTART", "TSTART(TC) s TS=1,TC=TS", " ;; ts  tc", " w \"TSTART ts ^A(\"\"\"\")\"", " q  ; tc",
        " q ; tc", " d TS^TC w TC", " s $zt=\"\" w $ztrnlnm(\"x\"),$j(1,2)",
        " w $p(x,\"^\")[\"|\",$$f^A(\"\"),x_\"^|\"", " d ^A(\"\"),B^C(\"\") g ^D j ^E(\"\")",
        " s y=$$^A(\"\"),z=$t(^A) d f($$g^A(\"\"))"}) {
    EXPECT_EQ(found(line), "") << line;
  }
}

TEST(GtmCheck, EachOtherConcernIsFound) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {" if $ztrigger(\"file\",f)", "trigger: $ZTRIGGER"},
      {" s $ztva=1", "trigger: $ZTVALUE"},
      {" ztrigger ^A", "trigger: ZTRIGGER"},
      {" w:$d(^|gld|A) 1", "other-database: an extended reference"},
      {" m ^[\"a\",\"b\"]A=x", "other-database: an extended reference"},
      {" s r=\"^|\"\"\"_g_\"\"\"|A\"", "other-database: an extended reference in a string"},
      {" s a=1,$zgbldir=g", "other-database: SET $ZGBLDIR"},
      {" w $v(\"freeblocks\",r)", "database-tool: $VIEW FREEBLOCKS"},
      {" view \"JNLWAIT\"", "database-tool: VIEW JNLWAIT"},
      {" zshow \"L\":x", "database-tool: ZSHOW of locks or statistics"},
      {" w $$^%PEEKBYNAME(x)", "database-tool: %PEEKBYNAME"},
      {" zsystem \"$gtm_dist/lke show\"", "database-tool: LKE"},
      {" o \"/proc/\"_$j_\"/stat\"", "process-id: a process id for the operating system"},
      {" s ^A(1,\"\")=1", "empty-subscript: ^A"},
      {" w $o(^A(\"\",\"\"))", "empty-subscript: ^A"},
      {" d f($g(^A(\"\")))", "empty-subscript: ^A"},
      {" l +(^ZZA,^B(1,2)):1", "lock-across-regions: LOCK"},
  };
  for (const auto& [line, expected] : cases) EXPECT_EQ(found(line), expected) << line;
  EXPECT_EQ(found(" w $o(^A(1,\"\"),-1),$na(^A(\"\")),^TMP(\"\") l +^A(\"\"),+(^A(^TMP),B)"), "");
}

TEST(GtmCheck, AnyTextIsAcceptedAndNoFindingLiesOutsideIt) {
  constexpr std::string_view kBytes = "  \"\"(),:;^^|[$$+@.1lxstvj\t\xff";
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  for (int round = 0; round < 100000; ++round) {
    std::string line = " ";
    for (auto size = random() % 24; size > 0; --size) line += kBytes[random() % kBytes.size()];
    for (const Finding& finding : check_routine(line, {})) ASSERT_LE(finding.column, line.size()) << line;
  }
}

}  // namespace
}  // namespace larch::migration
