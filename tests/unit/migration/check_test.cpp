#include "migration/check.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

namespace larch::migration {
namespace {

std::string found(std::string_view source) {
  std::string text;
  for (const Finding& finding : check_routine(source)) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", advice_on(finding.concern).name, finding.what);
  }
  return text;
}

TEST(GtmCheck, AFindingHasItsLineAndColumn) {
  const auto findings = check_routine("pay(a,b) ; first\r\n\tif a do\r\n . write \"x y\" ztrigger ^A\r\n");
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(findings[0].line, 3);
  EXPECT_EQ(findings[0].column, 16);
}

TEST(GtmCheck, ACommandIsFoundInEverySpelling) {
  for (const char* line : {" ZTR", " ztr:x>1  q", "L1 ZTRIGGER ^A", " quit:x  ZTrigger ^A", " . . ztr ^A",
                           " x \"s a=1 ztr ^A\"", " x \"x \"\"ztr\"\"\""}) {
    EXPECT_EQ(found(line), "trigger: ZTRIGGER") << line;
  }
  EXPECT_EQ(found(" s $et=\"ztr:$tlevel  q\""), "trigger: ZTRIGGER");
  EXPECT_EQ(found(" tstart () l +(^TMP,^A) trestart  trollback  tcommit"), "");
}

TEST(GtmCheck, CodeIsFoundInEveryKindOfTrap) {
  for (const char* line :
       {R"( open f:(readonly:exception="ztr"))", R"( u f:exc="ztr")", R"( c f:EXCEPTION="ztr")",
        R"( s $ztimeout="5:ztr")", R"( s $ztimeout=n_":ztr")", R"( s (old,$et)="ztr")", R"( x ("ztr"))",
        R"( s $ztim="5:ztr")", R"x( s $ztimeout=n_":"_"ztr:$tlevel")x", R"( x $s(a:"ztr",1:""))",
        R"( x $g(code,"ztr"))", R"( x "w 1"_$s(a:" ztr",1:""))", R"( s $zstep="ztr")", R"( zstep into:"ztr")",
        R"( zb a^b:"ztr":2)", R"( s $ztexit="ztr")", R"( s $zte="ztr")"}) {
    EXPECT_EQ(found(line), "trigger: ZTRIGGER") << line;
  }
  EXPECT_EQ(found(" s (old,$zgbldir)=g"), "other-database: SET $ZGBLDIR");
  for (const char* line : {R"( o "ztr":(exc="q":command="ztr"))", R"( s a($et)="ztr",(b,c)=$zgbldir)", " x (",
                           R"( x code("ztr"))", R"( x $p(a,"ztr"))", R"( x "s a="_"ztr")", " zb a^b"})
    EXPECT_EQ(found(line), "") << line;
}

TEST(GtmCheck, CodeIsFoundInEachPieceOfAStringThatIsExecuted) {
  for (const char* line :
       {R"( xecute $piece("ztr^w 1","^"))", R"( x $p("w 1;;ztr",";;",n))",
        R"( x $s(a:$zpi("q|ztr|q","|",n),1:""))", R"( x $p("ztr",d))", R"( x $p("ztr",""))"}) {
    EXPECT_EQ(found(line), "trigger: ZTRIGGER") << line;
  }
  for (const char* line : {R"( x code($p("a^ztr","^",n)))", R"( w $p("a^ztr","^",n))", R"( x $p("ztr"))",
                           R"( x "s a="_$p("b^ztr","^",n))", " x $p"})
    EXPECT_EQ(found(line), "") << line;
}

TEST(GtmCheck, LabelsVariablesCommentsAndTextAreNotCode) {
  for (const char* line :
       {"ZTR ; ZTRIGGER", "ZTRIGGER(ZTR) s ZTR=1,ZTR=ZTR", " ;; ztr  ztr", " w \"ZTRIGGER ztr ^A(\"\"\"\")\"",
        " q  ; ztr", " q ; ztr", " d ZTR^ZTR w ZTR", " s $zt=\"\" w $ztrnlnm(\"x\"),$j(1,2)",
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
      {" w $$^%PEEKBYNAME(x)", "database-tool: %PEEKBYNAME"},
      {" zsystem \"$gtm_dist/lke show\"", "database-tool: LKE"},
      {" zsystem \"ps -p \"_$j", "process-id: a process id for the operating system"},
      {" s ^A(1,\"\")=1", "empty-subscript: ^A"},
      {" w $o(^A(\"\",\"\"))", "empty-subscript: ^A"},
      {" d f($g(^A(\"\")))", "empty-subscript: ^A"},
  };
  for (const auto& [line, expected] : cases) EXPECT_EQ(found(line), expected) << line;
  EXPECT_EQ(found(" zshow \"LG\" o \"/proc/\"_$j zsy \"kill \"_j,\"$gtm_dist/mupip stop \"_j"), "");
  EXPECT_EQ(found(" w $o(^A(1,\"\"),-1),$na(^A(\"\")) l +^A(\"\"),+(^A(^TMP),B)"), "");
}

TEST(GtmCheck, AnyTextIsAcceptedAndNoFindingLiesOutsideIt) {
  constexpr std::string_view kBytes = "  \"\"(),:;^^|[$$+@.1lxstvj\t\xff";
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  for (int round = 0; round < 100000; ++round) {
    std::string line = " ";
    for (auto size = random() % 24; size > 0; --size) line += kBytes[random() % kBytes.size()];
    for (const Finding& finding : check_routine(line)) ASSERT_LE(finding.column, line.size()) << line;
  }
}

}  // namespace
}  // namespace larch::migration
