#pragma once

#include <string_view>

namespace larch::gtm {

// It goes in the last folder of `gtmroutines`.
inline constexpr std::string_view kStatusSource = "_LarchJobs.m";
inline constexpr std::string_view kStatusObject = "_LarchJobs.o";
inline constexpr std::string_view kStatusRoutine = R"M(%LarchJobs ; Shows the jobs of every machine.
 new lines,n
 do read(.lines) for n=1:1:lines write lines(n),!
 quit
list(jobs) ; Sets jobs(job) to the machine of each.
 new lines,n
 kill jobs do read(.lines)
 for n=2:1:lines set jobs($piece(lines(n)," "))=$piece($extract(lines(n),11,999)," ")
 quit
read(lines) ; The lines of `larch jobs`, and their count.
 new io,line,pipe
 set io=$io,pipe=$text(+0),lines=0
 open pipe:(shell="/bin/sh":command="""$larch_gtm_program"" jobs --agent ""$larch_gtm_agent""":readonly)::"pipe"
 use pipe for  read line quit:$zeof  set lines($increment(lines))=line
 close pipe use io
 if $zclose write $get(lines(1)),! set $ecode=",U-larch-jobs-failed,"
 quit
)M";

}  // namespace larch::gtm
