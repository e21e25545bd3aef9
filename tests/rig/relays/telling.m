telling ; Writes without waiting, and tells the observer in many ways. Its arguments are its id and a port.
 set id=$piece($zcmdline," "),port=$piece($zcmdline," ",2)
 set $etrap="write ""error "",id,"" "",$zstatus,! zhalt 3"
 open "socket":(connect="127.0.0.1:"_port_":TCP":delimiter=$char(10)):30:"SOCKET" else  zhalt 4
 set news=""
 for n=1:1 do work do:$random(6)=0 turn do:$random(6)=0 look do:$random(4)=0 tell quit:$random(400)=0
 ; The exit itself says that the last write is safe.
 set ^Done(id)=n
 halt
work set ^Work(id,n)=n,^Mark(id,n)="" if $get(^Dictionary(n#50))
 kill ^Mark(id,n-1)
 quit
turn lock +^Turn:.02 else  quit
 set count=$get(^Turn)+1,^Turn(count)=id_"-"_n,^Turn=count
 lock -^Turn
 set news=news_"_turn."_count_"."_id_"-"_n
 quit
look set other=$order(^Work(id+$random(9)-4)) quit:other=""
 set news=news_"_saw."_other_"."_$order(^Work(other,""),-1)
 quit
tell set news="wrote."_id_"."_n_$select($length(news)<150:news,1:"")
 do @$piece("print print print send send append append create rename shell"," ",1+$random(10))
 set news=""
 hang:$random(3)=0 .02
 quit
print write news,!
 quit
send use "socket" write news,! use $principal
 quit
append set file="log-"_id open file:append use file write news,! close file
 quit
create set file="name-"_news open file:newversion close file
 quit
rename ; It writes once more after the file is open, so that only the rename can be that write's barrier.
 set file="draft-"_id open file:newversion set n=n+1 do work
 close file:rename="name-"_news_"_wrote."_id_"."_n
 quit
shell zsystem "echo "_news_" >> log-"_id
 quit
