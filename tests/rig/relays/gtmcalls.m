gtmcalls ; Makes the rig's calls as a GT.M program. A line of input is a global, a cell's number and a call.
 use $principal:(nowrap:width=1048576)
 set $etrap="zhalt 1"
 if $data(^RigHello)
 set $zinterrupt="do interrupted^gtmcalls"
 write "gtm",!
 for  read line quit:$zeof  do serve write reply,!
 quit
serve new $etrap set $etrap="do failed"
 set global="^"_$$word(1),cell=$$word(2),reply="ok "
 if $$word(3)="get",$random(100)=0 do fork
 do @$translate($piece($$word(3),";"),"_")
 quit
interrupted ; The call that it interrupts is the one to report an expiry.
 new $etrap set $etrap="set:$zstatus[""%LARCH-E-EXPIRED"" $ecode="""""
 if $increment(^RigInterrupts)
 quit
fork ; No child may end or disturb its parent's session, whose locks the checker follows.
 if $random(2) zsystem "true" quit
 job child^gtmcalls($job):(output="/dev/null":error="/dev/null") if $increment(^RigJobs)
 quit
child(parent) if $job=parent set ^RigClash(parent)=""
 lock +^RigJob($job):0 else  set ^RigClash($job)=""
 halt
failed ; Larch's errors are named for their status. GT.M's own say that the connection has failed.
 set error=$piece($zstatus,",",3),$ecode=""
 if error["ZCSTATUSRET" do &larch.error(.error) set error=$piece(error,",")
 if error["%LARCH-E-" set reply=$zconvert($piece(error,"-",3),"L") quit
 set reply="outcome_unknown "_error
 quit
word(n) quit $piece(line," ",n)
node(path) new i,text,part set text=global_"("_cell
 for i=2:1:$length(path,"/") set part=$piece(path,"/",i) if part'="" set text=text_","_$select(part:part,1:"""""")
 quit text_")"
here() quit $$node($$word(4))
names() new i,text set text=""
 for i=1:1:$length($$word(5),",") set text=text_","_$$node($piece($$word(5),",",i))
 quit "("_$extract(text,2,$length(text))_")"
get set value=$get(@$$here,$char(0))
 if value'=$char(0) set reply=reply_"="_$translate(value," ","_")
 quit
data set reply=reply_$data(@$$here)
 quit
order set path=$$word(4),node=$$here
 if $$word(5)="back" set found=$order(@node,-1)
 else  set found=$order(@node)
 if found'="" set $piece(path,"/",$length(path,"/"))=found,reply=reply_path
 quit
next set found=$query(@$$here)
 if found'="",$qsubscript(found,1)=cell for i=2:1:$qlength(found) set reply=reply_"/"_$qsubscript(found,i)
 quit
set set @$$here=$$word(5)
 quit
incr set reply=reply_$increment(@$$here,$$word(5))_","
 quit
kill kill @$$here
 quit
zkill zkill @$$here
 quit
lock if $$word(4)="shared" do share quit
 if $$word(6)="ever" lock @("+"_$$names) quit
 lock @("+"_$$names_":"_($$word(6)/1000)) else  set reply="lock_timeout"
 quit
unlock if $$word(4)="shared" do unshare($$node($$word(5))) quit
 lock @("-"_$$names)
 quit
unlockall lock
 for  set name=$order(shares("")) quit:name=""  do unshare(name)
 quit
close do unlockall
 quit
share set name=$$node($$word(5)),x=$&larch.share(name,$select($$word(6)="ever":"",1:$$word(6)/1000),.granted)
 if granted,$increment(shares(name)) quit
 set reply="lock_timeout"
 quit
unshare(name) set x=$&larch.unshare(name)
 if $increment(shares(name),-1)<1 kill shares(name)
 quit
merge set x=$&larch.merge($$here,$$node($$word(5)))
 quit
walk new i set x=$&larch.walk($$here,.walk)
 for  set x=$&larch.next(walk,.node,.value) quit:node=""  do
 . for i=2:1:$qlength(node) set reply=reply_"/"_$qsubscript(node,i)
 . set reply=reply_$select($qlength(node)=1:"/",1:"")_"="_$translate(value," ","_")_","
 quit
atomic new i,sums set sums=0
 do &larch.begin()
 for i=2:1:$length(line,";") do step("  "_$piece(line,";",i))
 set x=$&larch.commit(.applied)
 if 'applied set reply="condition_failed" quit
 for i=1:1:sums set x=$&larch.sum(i,.value),reply=reply_value_","
 quit
step(line) new n,verb set verb=$$word(3),node=$$here,value=$$word(5)
 if verb="set" do &larch.set(node,value)
 if verb="incr" do &larch.increment(node,value) set sums=sums+1
 if verb="kill" do &larch.kill(node)
 if verb="zkill" do &larch.zkill(node)
 if verb="fill" for n=1:1:$$word(6) do &larch.set($name(@node@(n)),value)
 if verb="overflow" do &larch.increment(node,"1E30"),&larch.increment(node,".001")
 if verb'="if" quit
 if value="equals" do &larch.equals(node,$translate($$word(6),"_"," ")) quit
 do &larch.has(node,$select(value="has_value":"value",value="no_value":"novalue",value="exists":"data",1:"nodata"))
 quit
