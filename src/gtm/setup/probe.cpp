#include "gtm/setup/probe.h"

#include <fmt/core.h>

#include "base/file.h"

namespace larch::gtm {
namespace {

constexpr std::string_view kCallOuts = R"(
level: void larch_probe_level(I:gtm_long_t)
timeout: void larch_probe_timeout(I:gtm_long_t)
interrupt: void larch_probe_interrupt()
job: void larch_probe_job(I:gtm_long_t)
timer: void larch_probe_timer()
locked: void larch_probe_locked()
await: void larch_probe_await()
names: void larch_probe_names(I:gtm_long_t)
held: void larch_probe_held(I:gtm_long_t)
restarted: void larch_probe_restarted(I:gtm_long_t)
used: void larch_probe_used(I:gtm_long_t)
changed: void larch_probe_changed(I:gtm_long_t)
trapped: void larch_probe_trapped(I:gtm_long_t)
ordered: void larch_probe_ordered(I:gtm_long_t,I:gtm_long_t)
symbol: void larch_probe_symbol(I:gtm_long_t)
region: void larch_probe_region(I:gtm_char_t*)
next: void larch_probe_next(I:gtm_char_t*)
restart: void larch_probe_restart()
merge: void larch_probe_merge(I:gtm_long_t)
splice: void larch_probe_splice(I:gtm_long_t)
codes: gtm_long_t larch_probe_codes()
api: void larch_probe_api()
counters: void larch_probe_counters(I:gtm_char_t*)
show: void larch_probe_show()
field: void larch_probe_field(I:gtm_long_t,O:gtm_char_t*[64])
guard: void larch_probe_guard()
report: void larch_probe_report(I:gtm_char_t*)
)";

// The second remote region is opened only once the first has shown how.
constexpr std::string_view kDirectory =
    R"(change -segment DEFAULT -allocation=10 -access_method=MM -file=probe.dat
add -segment OTHER -allocation=10 -access_method=MM -file=other.dat
add -region OTHER -dynamic=OTHER
add -name B -region=OTHER
add -segment REMOTE -file=0:/remote.dat
add -region REMOTE -dynamic=REMOTE -nostats
add -name R -region=REMOTE
add -segment SECOND -file=0:/second.dat
add -region SECOND -dynamic=SECOND -nostats
add -name S -region=SECOND
exit
)";

// $TEST and the way in which a transaction ends are varied, so that nothing else follows the same course.
// `next` names the operations that are about to run: `-` is any, and one with `!` is skipped.
constexpr std::string_view kProgram = R"M(probe
 set $zinterrupt="set i=i"
 do level
 for round=1:1:2 do
 . for i=1:1:5 tstart  do level
 . for i=1:1:3 tcommit  do level
 . if round=1 trollback 1 do level trollback  do level quit
 . for i=1:1:2 tcommit  do level
 for test=0,1 do
 . lock +a:0 do timeout(1)
 . lock +a do timeout(0)
 . lock +a:0 do timeout(1)
 . lock +a:60 do timeout(0)
 for i=1:1:3 do &probe.timer lock +a:60 do &probe.locked
 for i=1:1:2 do
 . do &probe.interrupt
 . do level
 for number=12345678,98765432 do &probe.job(number) if $job'=number!($job+1-number'=1) zhalt 1
 set $ztimeout=".001:set i=i" do &probe.await
 for i=1:1:2 do
 . lock  do &probe.held(0)
 . lock +(a,b,c):$$names(3) do &probe.names(0),&probe.held(1)
 . lock  do &probe.held(0)
 . zallocate (a,b,c,d,e):$$names(5) do &probe.names(0),&probe.held(1)
 . zdeallocate  do &probe.held(0)
 set probed=7000 do &probe.symbol(probed)
 for i=7001,7002 do
 . new (i) set probed=i do &probe.symbol(probed)
 set ^A(1)=1,^A(3)=1,^A(5)=1,a(1)=1
 for i=2,4 if $order(^A(i)) do &probe.ordered(i,i+1)
 for i=1:1:2 kill ^R do &probe.region("REMOTE") if ^A(1) do &probe.region("DEFAULT")
 for i=1:1:2 do
 . set n=-1 tstart ()
 . do &probe.restarted($increment(n)),&probe.used(0) lock +^A:0 do &probe.used(0)
 . if ^A(1) do &probe.used(1) kill ^R do &probe.used(1)
 . trestart:n<4  tcommit  do &probe.restarted(0),&probe.used(0) lock
 set ^B=1 for i="set ^A(1)=2","set ^B=2","kill ^A(1)","kill ^B" do
 . tstart  if ^A(1),^B,^A(1) do &probe.changed(0) xecute i if ^A(3) do &probe.changed(1)
 . trollback
 do &probe.restart merge b=^A
 do &probe.restart zwrite a
 do &probe.restart zwrite ^A
 do &probe.next("restart_point begin_locks name_lock add_lock call_out") lock +a do &probe.next("")
 do &probe.next("- begin_locks name_lock unlock call_out") lock -a do &probe.next("")
 do &probe.next("- unlock_all begin_locks name_lock lock call_out") lock a do &probe.next("")
 do &probe.next("- begin_locks name_lock zallocate call_out") zallocate a do &probe.next("")
 do &probe.next("begin_locks name_lock zdeallocate call_out") zdeallocate a do &probe.next("")
 do &probe.next("view call_out") view "NOUNDEF" do &probe.next("")
 do &probe.next("view_function call_out") set i=$view("UNDEF") do &probe.next("")
 do &probe.next("- hang call_out") hang 0 do &probe.next("")
 do &probe.next("- read call_out") read i do &probe.next("")
 do &probe.next("- read_length call_out") read i#1 do &probe.next("")
 do &probe.next("- read_character call_out") read *i do &probe.next("")
 do &probe.next("- open call_out") open "/dev/null" do &probe.next("")
 do &probe.next("close call_out") close "/dev/null" do &probe.next("")
 do &probe.next("- !job call_out") job probe do &probe.next("")
 do &probe.next("- !control call_out") write /wait do &probe.next("")
 do &probe.next("- - - merge call_out") merge b=a do &probe.next("")
 for i=1:1:2 do &probe.merge(0) merge b=a do &probe.merge(1) merge b=^A
 do &probe.splice(3) set $piece(b,"a",777)=i do &probe.splice(3) set $zpiece(b,"a",777)=i
 do &probe.splice(4) set $piece(b,"ab",776,777)=i do &probe.splice(4) set $zpiece(b,"ab",776,777)=i
 do &probe.splice(3) set $extract(b,776,777)=i do &probe.splice(3) set $zextract(b,776,777)=i
 if $&probe.codes() for i="encode","decode" do
 . xecute "do &probe.next(""- !- !- !"_i_" call_out"") zy"_i_" b=a do &probe.next("""")"
 do &probe.next("- data call_out") set i=$data(^A) do &probe.next("")
 do &probe.next("- zwrite_local call_out") zwrite a do &probe.next("")
 do &probe.next("- zwrite_global call_out") zwrite ^A do &probe.next("")
 do &probe.next("- zwrite_pattern call_out") zwrite ?1"a" do &probe.next("")
 do &probe.next("- !zshow call_out") zshow "v" do &probe.next("")
 do &probe.next("job_exam call_out") set i=$zjobexam("/dev/null") do &probe.next("")
 do &probe.next("peek call_out") set i=$zpeek("GDRREG:DEFAULT",0,1,"U") do &probe.next("")
 do &probe.next("directory call_out") set i=$zgbldir do &probe.next("")
 do &probe.next("device call_out") set i=$io do &probe.next("")
 set i=$view("GVSTAT","DEFAULT") for n=1:1:$length(i,",") set $piece(i,",",n)=$piece($piece(i,",",n),":")_":0"
 do &probe.counters(i),&probe.show zshow ""
 do &probe.next("get_special call_out") set i=$zlevel do &probe.next("")
 do &probe.next("horolog call_out") set i=$horolog do &probe.next("")
 do &probe.next("max_time call_out") set i=$zmaxtptime do &probe.next("")
 do &probe.next("in_interrupt call_out") set i=$zininterrupt do &probe.next("")
 do &probe.next("ecode call_out") set i=$ecode do &probe.next("")
 do &probe.next("set_special call_out") set $ztimeout=-1 do &probe.next("")
 do &probe.next("!zgoto_level call_out") zgoto 1 do &probe.next("")
 do &probe.next("!zgoto_label call_out") zgoto 1:probe do &probe.next("")
 do &probe.next("concatenate call_out") set i=i_i do &probe.next("")
 do &probe.next("!begin_transaction call_out") tstart  do &probe.next("")
 do &probe.next("!commit call_out") tcommit  do &probe.next("")
 do &probe.next("!roll_back call_out") trollback  do &probe.next("")
 do &probe.next("!restart call_out") trestart  do &probe.next("")
 do &probe.next("!indirect call_out") kill @i do &probe.next("")
 set i=$$deeper
 for i=1:1:2 do &probe.trapped(0),trap,&probe.trapped(0) set $ecode=""
 do &probe.api
 do &probe.guard set n=0
 do &probe.interrupt merge b($increment(n))=^A zwrite a($increment(n),*),^A($increment(n)#2,*)
 if n'=3 zhalt 1
 set $zinterrupt="set n=n*2" do &probe.interrupt lock +a($increment(n))
 if n'=7 zhalt 1
 set $zinterrupt="set i=i",a(1,2,3,4,5,6)=1
 do &probe.interrupt merge ^A($increment(n))=a
 do &probe.interrupt zwrite ^A($increment(n)-1,*)
 if n'=9 zhalt 1
 set ^S(1)=$justify("",100000) kill ^S zkill ^S
 if ^S+$get(^S)+$data(^S)+$increment(^S)_$order(^S(1))_$order(^S(1),-1)_$query(^S)'=0 zhalt 1
 for n=0:1 do &probe.field(n,.i) quit:i=""  do peek
 do &probe.report("layout")
 quit
trap new $etrap set $etrap="do &probe.trapped(1) zgoto "_($zlevel-1),n=0,n=1/n
peek new $etrap set $etrap="set $ecode=""""",i=$$^%PEEKBYNAME(i,"DEFAULT") quit
names(count) do &probe.names(count) quit 1
deeper() do &probe.next("view call_out") view "NOUNDEF" do &probe.next("") quit 1
level do &probe.level($tlevel) quit
timeout(passed) if test
 do &probe.timeout(passed) quit
)M";

}  // namespace

Layout probe_layout(const Installation& gtm, const std::filesystem::path& library) {
  const std::filesystem::path& here = gtm.workplace();
  replace_file(here / "probe.xc", fmt::format("$library{}", kCallOuts));
  replace_file(here / "probe.m", kProgram);
  const Environment environment{{"gtmgbldir", here / "probe.gld"},
                                {"GTMXC_probe", "probe.xc"},
                                {"library", library},
                                {"GTCM_0", std::string(kInProcessAddress)}};
  gtm.run({"mumps", "-run", "GDE"}, environment, std::string(kDirectory), here / "probe.gld");
  gtm.run({"mupip", "create", "-region=DEFAULT"}, environment, "", here / "probe.dat");
  gtm.run({"mupip", "create", "-region=OTHER"}, environment, "", here / "other.dat");
  gtm.run({"mumps", "-run", "probe"}, environment, "one\ntwo\n", here / "layout");
  return Layout::parse(read_file(here / "layout"));
}

}  // namespace larch::gtm
