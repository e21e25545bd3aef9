ZHBATCH ; Jobs that go through a file.
        quit
        ;
rebuild(count)  ; Kills and sets each index entry. It looks the fields up once, as a job over a whole file does.
        new field,how,label,node,piece,places,record,target,value set label=""
        for  set label=$order(^ZHDD("HISTORY","INDEXED",label)) quit:label=""  do
        . do define^ZHFILE("HISTORY",label) set places(field)=node_"^"_piece
        do lock^ZHTERM("^ZHHISTORY(0)")
        set record=0 for  set record=$order(^ZHHISTORY(record)) quit:'record!(record>count)  do
        . set field="" for  set field=$order(places(field)) quit:'field  do
        . . set value=$piece($get(^ZHHISTORY(record,+places(field))),"^",$piece(places(field),"^",2)),sum=sum+value
        . . for how="KILL","SET" xecute ^ZHDD("HISTORY",field,"INDEX",1,how)
        lock -^ZHHISTORY(0)
        quit
        ;
balance(count)  ; Posts each record to its patient's account, under the account's lock. Then it clears the accounts.
        new patient,record set record=0
        for  set record=$order(^ZHHISTORY(record)) quit:'record!(record>count)  do
        . set patient=$$get^ZHFILE("HISTORY",record,"PATIENT")
        . do lock^ZHTERM($name(^ZHACCOUNT(patient)))
        . set ^(record)=$get(^ZHACCOUNT(patient,0))+record,^(0)=^(record),sum=sum+^(0)
        . lock -^ZHACCOUNT(patient)
        kill ^ZHACCOUNT
        quit
        ;
stamp(count)    ; Reviews each record under its lock, notes the time, and prints its progress.
        new record set record=0
        for  set record=$order(^ZHHISTORY(record)) quit:'record!(record>count)  do
        . do lock^ZHTERM($name(^ZHHISTORY(record)))
        . set ^ZHREVIEW(record)=$$now^ZHTERM_"^"_$$get^ZHFILE("HISTORY",record,"NAME")
        . lock -^ZHHISTORY(record)
        . write record,!
        quit
        ;
stamped ; Shows what that left, but for the times, which must be in order. Then it clears them.
        new record,time set (record,time)=0
        for  set record=$order(^ZHREVIEW(record)) quit:'record  do
        . write $piece(^ZHREVIEW(record),"^",2)," ",^(record)'<time,! set time=+^(record)
        kill ^ZHREVIEW
        quit
        ;
import  ; Reads a file in which each node has two lines, its name and its value.
        new file,name,value set file="import.go"
        open file:readonly use file
        for  read name quit:$zeof  read value set @name=value
        close file use $principal
        quit
        ;
imported        new name set name="^ZHIMPORT"
        for  set name=$query(@name) quit:name=""  write name,"=",@name,!
        kill ^ZHIMPORT
        quit
        ;
report(count)   ; The oldest results, by kind. Their index leads all over a file that nothing else reads.
        new kind,record,time set time=""
        for  set time=$order(^ZHRESULT("D",time)) quit:'time!'count  do
        . set record="" for  set record=$order(^ZHRESULT("D",time,record)) quit:'record!'count  do
        . . set kind=$$get^ZHFILE("RESULT",record,"STATUS"),count=count-1
        . . set ^TMP($job,"REPORT",kind,record)=$piece(^ZHRESULT(record,0),"^")_" "_^(1)
        set kind="" for  set kind=$order(^TMP($job,"REPORT",kind)) quit:kind=""  do
        . set record="" for  set record=$order(^TMP($job,"REPORT",kind,record)) quit:'record  write ^(record),!
        kill ^TMP($job,"REPORT")
        quit
