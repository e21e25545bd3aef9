scenes  ; Each scene must print and store what it does on a local file, however often its runs are rewound.
        set ^Truth="true" write "begin",! do @$zcmdline write !,"end",!
        set ^Last=$$fooled ; Only the end of the program commits this.
        quit
        ;
fooled() ; Begins a run. It is true only in a try that has had a false answer.
        new i,fooled set ^Begin=1
        for i=1:1:100 set fooled=$get(^Truth)'="true" quit:fooled
        quit fooled
        ;
digest(name) new sum set sum=0
        for  set name=$query(@name) quit:name=""  set sum=sum*131+$zlength(name)+$zlength(@name)+$zascii(@name,$zlength(@name))#999999937
        quit sum
        ;
strings new i,kept,round,waste
        for round=1:1:8 do  write $$digest("kept")," "
        . set ^Round=round
        . for i=1:1:1200 set kept(i*round#1500)=$justify(^Round_i,i*7#800),waste=$reverse(kept(i*round#1500)) kill:i#5=0 kept(i)
        . if $$fooled kill kept for i=1:1:300 set kept(i)=$justify("",30000)
        . view:round#2 "STP_GCOL" view:round#3=0 "LV_GCOL","LV_REHASH"
        quit
        ;
aliases new box,i,one,other,round
        for round=1:1:8 do  write $$digest("one"),"/",$zdata(one),"/",$view("LV_REF","one"),"/",$view("LV_CREF","one")," "
        . set ^Round=round
        . for i=1:1:50 set one(round,i)=^Round,*other=one,*box(i*round#23)=other kill:i#4=0 *box(i),*other
        . set *other=$$boxed(.one),other("returned")=round
        . if $$fooled kill *box kill  set one=1
        quit
boxed(given) set given("passed")=$get(^Round) quit *given
        ;
indirect new i,name,round,sum set sum=0
        for round=1:1:6 do  write sum," "
        . if $$fooled for i=1:1:300 xecute "set sum=sum-"_i
        . for i=1:1:300 xecute "set sum=sum*3+"_(i#150*round)_"#100003" set name="v"_(i#30),@name@(i)=sum,sum=sum+(sum?@(i#5+1_"N"))
        quit
        ;
source(name,factor) new file set file=name_".m"
        open file:newversion use file write name,"(n) quit n*",factor,! close file
        quit
linking new i,sum set sum=0
        for i=1:1:6 do source("late"_i,i)
        zcompile "late1.m","late2.m","late6.m"
        for i=1:1:5 set:$$fooled sum=$$^late6(1) xecute "set sum=sum+$$^late"_i_"(5)+$length($text(+1^late"_i_"))" write sum," "
        do source("late1",-1) zlink:$$fooled "late1.m" write $$^late1(2)," "
        set ^Round=1 zlink "late1.m" set ^Round=$$^late1(2)_$$FUNC^%DH(255) write ^Round
        set i="late" for  set i=$view("RTNNEXT",i) quit:i'["late"  write " ",i
        quit
        ;
traps   new caught,round set caught=0
        for round=1:1:12 do outer write caught,$ecode,$piece($zstatus,",",3),$stack(-1)," "
        quit
outer   new $etrap,$estack
        set $etrap="set ^Error(round,$estack)=$increment(caught) quit:$estack  set $ecode=""""",^Round=round do inner
        quit
inner   if round#3=0 new $ztrap set $ztrap="set $ecode="""",caught=caught+100 zgoto "_($zlevel-1)
        if $$fooled set $ecode=",U1,"
        xecute $piece("if 1/0;if ^None(round);lock +^A(none);merge ^Error(1)=^Error",";",round#4+1)
        quit
        ;
scratch new copy,i,round
        for round=1:1:8 do  kill copy merge copy=^TMP($job) write $$digest("copy"),"/",^UTILITY($job),"/",$data(^($job))," "
        . for i=1:1:20 set ^Round=round,^TMP($job,round#3,i)=$get(^TMP($job,round#3,i))_round,^(i+1)=$increment(^UTILITY($job))
        . merge ^Kept(round)=^TMP($job,round#3),^TMP($job,9)=^Kept(round) kill ^TMP($job,round#4)
        . if $$fooled kill ^TMP($job),^UTILITY
        kill ^TMP($job),^UTILITY($job)
        quit
        ;
files   new file,i,line set file="lines.txt"
        open file:(newversion:stream:nowrap) use file
        for i=1:1:20 write:$$fooled "false" set ^Round=i write ^Round write:i#5=0 !
        close file open file:readonly
        for  use file read:$$fooled line read line quit:$zeof  use $principal set ^Line($x)=line write line,"|"
        close:$$fooled file:delete close file write $zsearch(file)'=""
        open "pipe":command="cat"::"pipe"
        for i=1:1:5 use "pipe" write $$fooled,i,! set ^Round=i read line use $principal write line
        close "pipe"
        quit
        ;
sockets new far,i,line,near set near="near",far="far"
        open far:(listen="scene.sock:LOCAL":delimiter=$char(10)):9:"socket"
        open near:(connect="scene.sock:LOCAL":delimiter=$char(10)):9:"socket"
        use far write /wait(9)
        for i=1:1:5 use near write $$fooled,i,! use far read:$$fooled line read line use $principal write line," "
        close near,far
        quit
        ;
timers  new rang set rang=0,$ztimeout=".2:set rang=rang+1,^Rang(rang)=1,$ecode=""""" hang 0
        set:$$fooled $ztimeout=-1
        for  quit:rang  do nap
        set:$$fooled $ztimeout=".001:set rang=rang+10,$ecode=""""" do nap,nap write rang
        set ^Round=1,$ztimeout=".02:set rang=rang+1,^Rang(rang)=1,$ecode="""""
        for  quit:rang>1  do
        . set ^Round=2
        do nap write rang
        quit
nap     hang .03
        quit
        ;
interrupts new i,served set served=0,$zinterrupt="set ^Served($increment(served))=i"
        for i=1:1:8 do  write served
        . if $$fooled,$zsigproc($job,10)
        . set ^Round=$zsigproc($job,10)
        . for  quit:served'<i  do nap
        quit
        ;
jobs    new i
        for i=1:1:3 job:$$fooled child(100) set ^Given(i)=i*i job child(i)
        for  quit:$get(^Sum)'<14  do nap
        lock +^Sum write ^Sum
        quit
child(i) lock +^Sum set ^Sum=$get(^Sum)+$get(^Given(i),1000)
        quit
        ;
callouts new i
        for i=1:1:5 set:$$fooled ^Count=$&tally.next() set ^Count(i)=$&tally.next() write ^Count(i)
        quit
        ;
transactions new n,round set n=0
        for round=1:1:9 do  write n,$tlevel,$get(^Inner(round)),$get(^TMP($job))," "
        . set ^Round=round tstart (n) set n=n+1,^Outer(round)=$increment(^Count)_$trestart,^TMP($job)=n
        . tstart:$$fooled  tstart () set ^Inner(round)=n
        . if round#2 tcommit
        . else  trollback 1
        . if round#3=0,'$trestart trestart
        . write:round#4=0 "within" if round=5 trollback  quit
        . tcommit  set ^After(round)=n
        kill ^TMP($job)
        quit
        ;
locks   lock +^L(1),+^L(1) hang 0
        lock:$$fooled  lock:$$fooled +^L(3) lock -^L(1),+^L(2):1 zallocate ^L(4) do probe
        lock:$$fooled +^L(2) zdeallocate:$$fooled  lock -^L(1),-^L(2) do probe
        lock:$$fooled ^L(1) lock ^L(3) zdeallocate  do probe
        quit
probe   zsystem "$gtm_dist/mumps -run %XCMD 'for i=1:1:4 lock +^L(i):0 write $test'"
        quit
        ;
chance  new count,drawn,i,seen,time set count=0
        for i=1:1:20 set time=$zut,(drawn,^Drawn)=$random(1E9)_"/"_$zut hang 0 write drawn=^Drawn,$zut'<time,'$data(seen(+drawn)) set seen(+drawn)=""
        kill ^Drawn
        quit
        ;
large   new copy,i
        for i=1:1:12000 set ^Many(i#7,i)=$get(^Many(i-1#7,i-1))+1
        for i=1:1:6 set ^Long(i)=$justify(i,900000)
        merge ^Copy=^Many(3),copy=^Many(4),^Copy(0)=copy kill ^Many(5)
        write $$digest("^Many")," ",$$digest("^Copy")," ",$$digest("^Long") kill ^Long,^Many,^Copy
        quit
        ;
unicode new i,round,text
        for round=1:1:6 do  write $length(text),",",$zwidth(text),",",$extract(text,3,8)," "
        . set ^Round=round,text=""
        . for i=1:1:150 set text=text_$zconvert($char(1072+(i#30),223,19968+i),$extract("ULT",i+^Round#3+1)),^Text($char(900+i))=text?.E1U.E
        quit
        ;
doomed  new act,file,i,kept set kept="kept",file="never.txt"
        for i=1:1 set act=$piece($text(acts+i),";",2,9) quit:act=""  do
        . xecute:$$fooled act
        . write i,kept,$view("UNDEF"),$zsearch(file),$tlevel,$zroutines=".",$zdirectory="/",$zgbldir["none",$ztrnlnm("never"),$zinterrupt="",!
        quit
endless do endless
acts    ; What a program might do after a false answer.
        ;for
        ;for  set kept=$zdate($horolog,"YEAR")_$zut
        ;for j=1:1 set kept(j)=$justify(j,9000)
        ;for j=1:1 set ^Never(j)=j
        ;for j=1:1 set ^TMP($job,j)=j
        ;for j=1:1 lock +^Never(j)
        ;for  quit:$get(^Never)="never"
        ;for  merge kept=^Truth
        ;do endless
        ;halt
        ;zhalt 3
        ;zgoto 0
        ;zgoto 1
        ;if 1/0
        ;zmessage 150373340
        ;break
        ;kill
        ;view "NOUNDEF"
        ;view "SETENV":"never":"set"
        ;open file:newversion
        ;zsystem "touch never.txt"
        ;set $zdirectory="/"
        ;set $zroutines="."
        ;set $zgbldir="none"
        ;set $zinterrupt=""
        ;zbreak fooled^scenes:"write 99"
        ;zstep into:"write 99"
        ;hang 1000
        ;read kept
        ;tstart ():serial for
        ;tstart ():serial goto endless
        ;zshow "*"
        ;if $zjobexam(file)
        ;if $increment(^Never)
        ;if $zsigproc($job,9)
        ;view "TRACE":1:"^Never"
        ;
