ZHBATCH ; Jobs that go through a file, and write nothing to the terminal until they are done.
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
