#include "gtm/setup/proof.h"

#include "base/file.h"

namespace larch::gtm {
namespace {

// library/rewind/proof.cpp explains the keywords. Each act is done only in a try that is undone, after that
// has spoilt all that it can. A line of `acts` has the act, and what must end it.
constexpr std::string_view kProofProgram = R"M(proof
 set $etrap="do end($zstatus)"
 if $view("#why")'="" do end($view("#why"))
 for i=1:1:200 set kept(i)=$justify(i,i)
 set *alias=kept,before=$$state
 for act=1:1 set line=$text(acts+act) quit:line=""  do try($piece(line,";",2),$piece(line,";",3))
 if $$^linked(2)'=4 do end("a routine was linked wrongly")
 do end("ok")
try(code,cause)
 if '$view("#start",1) do spoil set:cause="deadline" i=$view("#deadline",1000) xecute code do end("nothing stopped "_code)
 if $view("#told")'[cause do end(code_" was stopped by "_$view("#told"))
 set i=$view("#drop") if $$state_$zsearch("made")'=before do end(code_" was not undone")
 quit
spoil new i,junk
 for i=1:1:300 set kept(i*7#400)=$justify(i,900),junk=$random(9) xecute "kill kept("_(i*3)_")"
 kill *alias view "STP_GCOL","NOUNDEF" set junk=$$^linked(1),$ztimeout=1000
 quit
state() new i,sum set (i,sum)=""
 for  set i=$order(alias(i)) quit:i=""  xecute "set sum=sum*31+$length(alias(i))+$translate(kept(i),"" "")#999983"
 quit sum_$view("UNDEF")_$ztimeout_$tlevel_$ecode_$x
end(verdict) set i=$view("#drop") open "verdict":newversion use "verdict" write verdict,! close "verdict" halt
acts
 ;for  set i=1;deadline
 ;write "seen",! hang 0;
 ;open "made":newversion;open
 ;hang 1000;hang
 ;read line;read
 ;halt;
 ;zgoto 0;
)M";

}  // namespace

void prove_rewinding(const Installation& gtm, const Layout& layout, const std::filesystem::path& preload,
                     const std::filesystem::path& library) {
  const std::filesystem::path& here = gtm.workplace();
  replace_file(here / "proof.m", kProofProgram);
  replace_file(here / "linked.m", "linked(x) quit x*2\n");
  gtm.run({"mumps", "proof.m", "linked.m"}, {}, "", here / "linked.o");
  const std::string earlier_output = read_file(here / "log");
  const bool has_ended = gtm.succeeds(
      {"mumps", "-run", "proof"},
      {{"LD_PRELOAD", preload}, {"larch_gtm_library", library}, {"larch_gtm_proof", layout.text()}});
  if (!has_ended || !std::filesystem::exists(here / "verdict")) throw std::runtime_error("the trial crashed");
  const std::string verdict = read_file(here / "verdict");
  if (verdict != "ok\n") throw std::runtime_error(verdict.substr(0, verdict.find('\n')));
  if (read_file(here / "log") != earlier_output) throw std::runtime_error("output that was undone got out");
}

}  // namespace larch::gtm
