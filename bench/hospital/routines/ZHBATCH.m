ZHBATCH ; Jobs that go through a file, and write nothing to the terminal until they are done.
        quit
        ;
rebuild(count)  new record
        for record=1:1:count do reindex^ZHFILE("HISTORY",record)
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
