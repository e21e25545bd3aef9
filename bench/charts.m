charts  ; The M side of gtm_charts.py. A chart has a header and 20 entries of 8 fields, and each entry is of one
        ; of 200 kinds, whose fields a dictionary defines.
load    new entry,field,kind,patient
        for kind=1:1:200 for field=1:1:8 set ^DD(kind,field,0)=$$text(kind+field) set:field#3=0 ^DD(kind,field,"V")=1
        set ^PATIENTS=+$zcmdline
        for patient=1:1:^PATIENTS do
        . set ^PAT(patient,0)=$$text(patient),^PAT(patient,"DOSE")=patient#9,^PAT(patient,"ORD",0)=20
        . for entry=1:1:20 for field=1:1:8 set ^PAT(patient,"ORD",entry,field)=$$text(patient+entry+field)
        quit
text(n) quit $justify(n,10+(n#50))
        ;
        ; Arguments: first patient, charts, entries to read, and 1 to lock each chart.
        ; Prints each chart's microseconds, and last a checksum of all that was read.
run     new count,entries,first,locked,n,patient,start,sum,took
        set first=$piece($zcmdline," ",1),count=$piece($zcmdline," ",2)
        set entries=$piece($zcmdline," ",3),locked=$piece($zcmdline," ",4),sum=$data(^DD)
        for n=first:1:first+count-1 do
        . ; Strides through the patients, so that reading ahead doesn't fetch the next one.
        . set patient=n*7919#^PATIENTS+1,start=$zut
        . if locked lock +^PAT(patient):5 zhalt:'$test 1
        . do chart(patient,entries)
        . set took(n)=$zut-start
        . if locked lock -^PAT(patient)
        for n=first:1:first+count-1 write took(n),!
        write sum,!
        quit
        ; 3 requests, and 34 for each entry.
chart(patient,entries)
        new entry,field,kind,n
        set sum=sum+^PAT(patient,"DOSE")+$length(^PAT(patient,0)),entry=^PAT(patient,"ORD",0)+1
        for n=1:1:entries do
        . set entry=$order(^PAT(patient,"ORD",entry),-1),kind=patient*31+entry#200+1,field=""
        . for  set field=$order(^PAT(patient,"ORD",entry,field)) quit:field=""  do
        . . set sum=sum+$translate(^PAT(patient,"ORD",entry,field)," ")
        . . set sum=sum+$length(^DD(kind,field,0))+$data(^DD(kind,field,"V"))
        quit
