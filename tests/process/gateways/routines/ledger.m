ledger  ; Works in files that each have their own way to admit one user at a time. A turn in a file takes its next
        ; ticket, and adds to `said` what a replay needs: file, ticket, seed, time, and a digest of all that it saw.
        quit
        ;
act(seed) new $etrap,turn,ways set $etrap="write $ecode do failed^driver"
        set said="",ways="plain plain timed parent both held transaction transaction audit flag queue stamp watch"
        set:seed#5<2 ways=$piece("entry stamp"," ",seed#5+1)
        for turn=0:1:seed#3 set seed=seed*48271#2147483647 do @$piece(ways," ",seed\7#$length(ways," ")+1)
        write said
        quit
        ;
plain   new file set file=seed#2+1 lock +^File(file) do turn(file) lock -^File(file)
        quit
entry   new file,i set file=seed#2+6 lock +^File(file,0) do turn(file) lock -^File(file,0)
        for i=1:1:seed\64#3*1E5
        quit
timed   new file set file=seed#2+1 lock +^File(file):seed\2#2/50 if  do turn(file) lock -^File(file)
        quit
parent  lock ^File do turn(1),turn(2) lock
        quit
both    lock +^File(1) do turn(1) lock +^File(2),-^File(1) do turn(2) lock -^File(2)
        quit
held    lock +^File(2) do turn(2) hang .002 do turn(2) lock -^File(2)
        quit
transaction
        tstart (said,digest) do turn(3) set ^Mirror=^File(3) tcommit
        quit
audit   new i,seen ; A transaction that only reads sees one instant too.
        tstart () set seen=$get(^File(3))
        for i=1:1:seed\64#2*2E5
        set seen=seen=$get(^Mirror) tcommit
        set:'seen $ecode=",Utorn,"
        quit
stamp   ; It reads nothing, so only the lock can order the times. The name changes before it is known to be busy.
        new i set sheet=$zut\1E5
        tstart:seed#4 () ; Only in a transaction does a run read the clock under a lock that it has assumed.
        lock +^Stamp(sheet) set (^Stamp(sheet),stamps(sheet))=$zut lock -^Stamp(sheet)
        tcommit:$tlevel
        for i=1:1:seed\64#2*2E6
        quit
watch   set sheet=$order(stamps("")) quit:sheet=""
        set:^Stamp(sheet)<stamps(sheet) $ecode=",Ubackwards," kill stamps(sheet)
        goto watch
flag    ; With no lock: of two who raise their flags, at least one sees the other's.
        set ^Flag(me)=1
        if $order(^Flag(me))="",$order(^Flag(me),-1)="" do turn(4)
        kill ^Flag(me)
        quit
queue   new place,served set place=$increment(^Place)
        for  set served=$get(^Served) quit:served+1'<place  hang:seed#4 .001
        set:served+1>place $ecode=",Upassed,"
        do turn(5) set ^Served=place
        quit
        ;
turn(file,time) new i,next,ticket
        if file>5 do enter quit
        set ticket=$get(^File(file))+1,time=$get(time,$zut),next=seed
        for i=0:1:seed\64#5 set next=next+digest*16807#2147483647 do @$piece("add add take count walk copy"," ",next#6+1)
        set ^File(file)=ticket_"^"_time,^TMP($job,file)=$get(^TMP($job,file))+ticket do see(^(file))
report  set said=said_file_","_ticket_","_seed_","_time_","_digest_" "
        quit
enter   ; Its header usually changes in a way that can be foreseen. One of these files has a coarse clock.
        set next=$get(^File(file,0)),ticket=next+1
        if '$data(time) set time=$select(file=6:$zut,1:$horolog) set:file=7 time=time*86400+$piece(time,",",2)
        set ^File(file,0)=ticket_"^"_($piece(next,"^",2)+(seed\8#9>0)) do see(next),see($data(^(ticket)))
        set ^(ticket,0)=time_"^"_digest
        goto report
see(text) new i for i=1:1:$length(text) set digest=digest*31+$ascii(text,i)#999999937
        quit
        ;
add     new record set record=$get(^File(file,"R",0))
        for  set record=record+1 quit:'$data(^File(file,"R",record))
        set ^(0)=record,^(record,0)=next#50_"^"_time,^(1)=digest,^File(file,"B",next#50,record)=""
        do see(record)
        quit
take    new record set record=$order(^File(file,"R",0)) quit:'record
        do see(^(record,0)),see(^(1)) kill ^File(file,"B",+^(0),record),^File(file,"R",record)
        quit
count   do see($increment(^File(file,"N"),next#9)) set $piece(^File(file,"P"),"^",next#5+1)=ticket do see(^("P"))
        quit
walk    new at,i set at=$name(^File(file,"B",next#50))
        do see($order(@at,-1))
        for i=1:1:3 set at=$query(@at) quit:at=""  quit:$qsubscript(at,1)'=file  do see(at),see(@at)
        quit
copy    new copy,record set record=$order(^File(file,"R",""),-1) quit:'record
        kill ^File(file,"C") merge ^File(file,"C")=^File(file,"R",record),copy=^File(file,"C") do see(copy(1))
        quit
