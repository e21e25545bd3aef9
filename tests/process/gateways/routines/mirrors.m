mirrors ; Keeps the process inside what the library follows, so that timers and false answers rewind it there.
 set $etrap="set $ecode="""" quit:$quit 0 quit",sum=0
 for round=1:1:60 for scene="locks","nested","errors","merges","reads","timers","levels","clock" do  hang 0
 . for step=1:1:round#7+1 do @scene
 . zshow "L":held set sum=sum*31+$order(held("L",""),-1)#999983
 set $ztimeout=".05:do handler" lock +^HELD:1 write $test
 write sum,! zwrite ^A,^M
 quit
 ; Another process has ^HELD, so only a try that is undone abandons the interrupted LOCK.
handler set ^A(0)=0 lock +^HELD(1):0 zgoto:$test 1:lost
 quit
lost halt
clock set ^A(0)=step for i=1:1:40 set now=$horolog
 quit
locks lock +(^L(step),^L(round,1)):1 set sum=sum+$test lock -^L(step),+^K(step#2)
 lock:round#3=0 (^K(1),^K(2)) zallocate ^Z(step) zdeallocate:step#2 ^Z(step) lock:round#5=0
 quit
nested lock +^N($$inner,$$set) set sum=sum+1 lock -^N(2,1),+(^N(1),^N($$inner)) set sum=sum+100
 quit
inner() lock +^I:0,-^I quit 2
set() set ^A("set")=step quit 1
errors set ^A(step)=round for i=1:1:3 do
 . set:i=1 ^A("",step)=1 lock:i=2 +(^E(1),^E(1/(i-2))) set sum=sum+^None(step)
 lock +^E(2),-^E(2) set sum=sum+1
 quit
merges set x(step)=round merge ^M(step)=x,y=^M,^M(0)=^A kill:round#4=0 ^M(0) set sum=sum+$data(y(2))
 quit
reads set ^A(0)=step for i=1:1:40 set sum=sum+^A(0)
 quit
timers set ^A(0)=$random(1)+$random(9)\9,$ztimeout=$select(round+step#2:"1000:set sum=0",1:"1000:")
 set:round#3=0 $ztimeout=-1
 quit
levels tstart () lock +^T set ^TMP($job,step)=round,^A(1)=$get(^TMP($job,1))
 if round#2 trollback  quit
 tcommit  lock -^T
 quit
