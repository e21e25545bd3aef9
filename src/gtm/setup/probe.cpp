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
report: void larch_probe_report(I:gtm_char_t*)
)";

// $TEST and the way in which a transaction ends are varied, so that nothing else follows the same course.
constexpr std::string_view kProgram = R"(probe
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
 do &probe.report("layout")
 quit
level do &probe.level($tlevel) quit
timeout(passed) if test
 do &probe.timeout(passed) quit
)";

}  // namespace

Layout probe_layout(const Installation& gtm, const std::filesystem::path& library) try {
  const std::filesystem::path& here = gtm.workplace();
  replace_file(here / "probe.xc", fmt::format("$library{}", kCallOuts));
  replace_file(here / "probe.m", kProgram);
  const Environment environment{
      {"gtmgbldir", "probe.gld"}, {"GTMXC_probe", "probe.xc"}, {"library", library}};
  gtm.run({"mumps", "-run", "GDE"}, environment,
          "change -segment DEFAULT -allocation=10 -access_method=MM -file=probe.dat\nexit\n",
          here / "probe.gld");
  gtm.run({"mupip", "create"}, environment, "", here / "probe.dat");
  gtm.run({"mumps", "-run", "probe"}, environment, "", here / "layout");
  return Layout::parse(read_file(here / "layout"));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("Larch can't run inside this GT.M, but --gnp may work: {}", error.what()));
}

}  // namespace larch::gtm
