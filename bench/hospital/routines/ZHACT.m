ZHACT   ; What users do. A terminal remembers its user, its patient, and the last record of each kind.
        quit
        ;
signon(number,choice)   new i,entry set user=number,transactions=choice,ordering=0 kill patient
        write "Access code: ",! set entry=$$get^ZHFILE("USER",user,"ITEM")
        write "Verify code: ",! set entry=$$add^ZHFILE("SIGNON",1,1)
        write "Welcome",!
        for i=1:1:45 set ^ZHJOB($job,"SESSION",i)=token if i#4=0,$data(^ZHJOB($job,"MENU"))
        do event^ZHKERN("SIGNON","SIGNON",entry)
        set ^ZHJOB($job,"ENTRY")=entry
        quit
        ;
arrive(number)  ; Signs on too, after finding a free place in a log that is keyed by the time.
        new name,place
        for place=$$now^ZHTERM*1000000:1 set name=$name(^ZHLOG(place)) do lock^ZHTERM(name) quit:'$data(@name)  lock -@name
        do mark^ZHTERM(name) lock -@name
        do signon(number,0)
        quit
        ;
screen  ; Lists twenty items. Each line goes through scratch, as in a list manager, and is printed at once.
        new i kill ^TMP($job,"SCREEN")
        for i=1:1:20 do
        . set ^TMP($job,"SCREEN",i,0)=i_" "_$$get^ZHFILE("PATIENT",patient,"NAME")_" "_$$get^ZHFILE("ITEM",patient+i#100+1,"NAME")
        . write ^TMP($job,"SCREEN",i,0),!
        kill ^TMP($job,"SCREEN")
        quit
        ;
signoff new entry,i set entry=^ZHJOB($job,"ENTRY")
        do lock^ZHTERM($name(^ZHSIGNON(entry))),put^ZHFILE("SIGNON",entry,"STATUS","ended") lock -^ZHSIGNON(entry)
        for i=1:1:7 if $$see^ZHTERM(^ZHJOB($job,"SESSION",i))'="" kill ^(i)
        do event^ZHKERN("SIGNOFF","SIGNON",entry)
        kill ^ZHJOB($job)
        quit
        ;
register(item)  new label,record kill patient
        do lock^ZHTERM("^ZHPAT(0)")
        set patient=$$add^ZHFILE("PATIENT",item,0),record=$$insert^ZHFILE("NAMES",item,3)
        do event^ZHKERN("REGISTER","PATIENT",patient)
        for label=1:1:4,6:1:9 do put^ZHFILE("PATIENT",patient,"TEXT"_label,token_"/"_label),event^ZHKERN("FIELD","PATIENT",patient)
        set record=$$add^ZHFILE("ENROLMENT",item,4)
        lock -^ZHPAT(0)
        do listed("ENROLMENT",record,16),event^ZHKERN("ENROL","ENROLMENT",record)
        quit
        ;
listed(file,record,entries)     new name set name=$name(@$$root^ZHFILE(file)@(record))
        do lock^ZHTERM(name),list^ZHFILE(file,record,3,entries,0)
        lock -@name
        quit
        ;
lookup(number)  ; Finds a patient by name, or shows the terminal's own again.
        set:number patient=$$find^ZHFILE("PATIENT","patient"_number)
        set ^ZHJOB($job,"PATIENT")=patient,^("FILE")="PATIENT"
        do event^ZHKERN("SELECT","PATIENT",patient),chart
        quit
        ;
chart   ; The address and the newest orders, which others may be changing.
        new i,order,shown,sum set sum=0,order="",shown=patient
        do say^ZHTERM("address",patient_" "_$$get^ZHFILE("PATIENT",patient,"TEXT1"))
        for i=1:1:5 set order=$order(^ZHORDER("C",patient,order),-1) quit:'order  do
        . set shown=shown_" "_$$get^ZHFILE("ORDER",order,"NAME")_":"_$$get^ZHFILE("ORDER",order,"STATUS")
        do say^ZHTERM("orders",shown)
        quit
        ;
address do edit(1,7),event^ZHKERN("ADDRESS","PATIENT",patient)
        quit
phone   do edit(6,7),event^ZHKERN("PHONE","PATIENT",patient)
        quit
edit(first,last)        new i do lock^ZHTERM($name(^ZHPAT(patient)))
        for i=first:1:last do put^ZHFILE("PATIENT",patient,"TEXT"_i,token_"/"_i)
        lock -^ZHPAT(patient)
        quit
        ;
vital(item)     new record set record=$$insert^ZHFILE("VITAL",item,0)
        do list^ZHFILE("VITAL",record,2,2,1),event^ZHKERN("VITAL","VITAL",record)
        quit
        ;
visit(item)     new record
        do lock^ZHTERM($name(^ZHBUSY("VISIT",patient))),event^ZHKERN("ENCOUNTER","PATIENT",patient)
        set visit=$$insert^ZHFILE("VISIT",item,3)
        lock -^ZHBUSY("VISIT",patient)
        set record=$$add^ZHFILE("PROVIDER",item,1),record=$$add^ZHFILE("ENCOUNTER",item,1)
        do list^ZHFILE("VISIT",visit,2,6,1),queue^ZHTASK,event^ZHKERN("VISIT","VISIT",visit)
        quit
        ;
note(item)      do event^ZHKERN("TITLE","VISIT",visit)
        set note=$$add^ZHFILE("NOTE",item,9)
        do listed("NOTE",note,10),text^ZHFILE("NOTE",note,4,30,1),list^ZHFILE("NOTE",note,5,3,1)
        do text^ZHFILE("NOTE",note,2,25,0),event^ZHKERN("NOTE","NOTE",note)
        quit
        ;
amend   do lock^ZHTERM($name(^ZHNOTE(note,2))),text^ZHFILE("NOTE",note,2,30,0) lock -^ZHNOTE(note,2)
        if $$get^ZHFILE("NOTE",note,"PATIENT")
        quit
        ;
notesign        do lock^ZHTERM($name(^ZHNOTE(note))),put^ZHFILE("NOTE",note,"STATUS","signed")
        lock -^ZHNOTE(note)
        do list^ZHFILE("NOTE",note,6,13,0),event^ZHKERN("NOTESIGN","NOTE",note)
        quit
        ;
open    ; Takes the chart for ordering, until the order is signed. The lock's name is not where the orders are.
        lock +^ZHBUSY("ORDERS",patient):0 else  do say^ZHTERM("refused",patient) quit
        set ordering=1,^ZHBUSY("ORDERS",patient,0)=token,^(1)=user
        do say^ZHTERM("opened",patient),chart
        quit
        ;
order(item)     do save(item,1,5,"ORDER")
        quit
lab(item)       do save(item,3,9,"LAB")
        quit
consult(item)   do save(item,3,9,"CONSULT")
        quit
save(item,texts,answers,event)  do:'ordering open
        set order=$$add^ZHFILE("ORDER",$$find^ZHFILE("ITEM","item"_item),texts)
        do list^ZHFILE("ORDER",order,2,answers,0),event^ZHKERN(event,"ORDER",order)
        quit
        ;
ordersign       do sign(12),release("ORDERSIGN")
        quit
labsign new record do sign(13)
        if $$number^ZHKERN("SPECIMEN") set record=$$add^ZHFILE("SPECIMEN",1,2)
        do list^ZHFILE("SPECIMEN",record,2,5,0),release("LABSIGN")
        quit
consultsign(to) new record do sign(13)
        set record=$$add^ZHFILE("CONSULT",1,6)
        do listed("CONSULT",record,10),post^ZHKERN($name(^ZHBOX("ALERT",to))),release("CONSULTSIGN")
        quit
sign(steps)     do lock^ZHTERM($name(^ZHORDER(order))),put^ZHFILE("ORDER",order,"STATUS","signed")
        do say^ZHTERM("signed",$$get^ZHFILE("ORDER",order,"NAME"))
        lock -^ZHORDER(order)
        if $$count^ZHTERM($name(^ZHPAT(patient,"DOSES"))) do list^ZHFILE("ORDER",order,3,steps,0)
        quit
release(event)  do event^ZHKERN(event,"ORDER",order)
        kill ^ZHBUSY("ORDERS",patient) lock -^ZHBUSY("ORDERS",patient)
        set ordering=0 do say^ZHTERM("closed",patient)
        quit
        ;
allergy(item)   new record do lock^ZHTERM($name(^ZHBUSY("ALLERGY",patient)))
        do event^ZHKERN("REACTANT","PATIENT",patient)
        set record=$$insert^ZHFILE("ALLERGY",item,0)
        do list^ZHFILE("ALLERGY",record,2,6,1),event^ZHKERN("ALLERGY","ALLERGY",record)
        lock -^ZHBUSY("ALLERGY",patient)
        quit
        ;
book(clinic)    new record do lock^ZHTERM($name(^ZHPAT(patient))),event^ZHKERN("SLOTS","PATIENT",patient)
        set appointment=$$insert^ZHFILE("APPOINTMENT",clinic,2)
        do list^ZHFILE("APPOINTMENT",appointment,2,12,1),diary("BOOKED")
        set record=$$add^ZHFILE("ENCOUNTER",clinic,2)
        do event^ZHKERN("BOOK","APPOINTMENT",appointment)
        lock -^ZHPAT(patient)
        quit
        ;
cancel  write "Reason: ",! if $$param^ZHKERN("P1")
        write "Remarks: ",! do event^ZHKERN("REASON","APPOINTMENT",appointment)
        write "Cancelling",!
        tstart:transactions (made,screen,sum)
        do lock^ZHTERM($name(^ZHPAT(patient))),put^ZHFILE("APPOINTMENT",appointment,"STATUS","cancelled")
        do list^ZHFILE("APPOINTMENT",appointment,3,3,1),list^ZHFILE("APPOINTMENT",appointment,4,10,0),diary("CANCELLED")
        do queue^ZHTASK
        lock -^ZHPAT(patient)
        tcommit:transactions
        do event^ZHKERN("CANCEL","APPOINTMENT",appointment)
        quit
        ;
diary(kind)     new clinic set clinic=$$raw^ZHFILE("APPOINTMENT",appointment,"ITEM")
        do post^ZHKERN($name(^ZHDIARY(clinic,kind))),mark^ZHTERM($name(^ZHPAT(patient,kind,appointment)))
        quit
        ;
reindex do reindex^ZHFILE("NOTE",note),event^ZHKERN("REINDEX","NOTE",note)
        quit
add(item)       set vital=$$add^ZHFILE("VITAL",item,2) do event^ZHKERN("ADD","VITAL",vital)
        quit
delete  do event^ZHKERN("DELETE","VITAL",vital),delete^ZHFILE("VITAL",vital)
        quit
insert(item)    do event^ZHKERN("INSERT","VITAL",$$insert^ZHFILE("VITAL",item,0))
        quit
task    do queue^ZHTASK
        quit
mail(to)        do mail^ZHKERN(to)
        quit
alert(to)       do alert^ZHKERN(to)
        quit
        ;
message ; Queues a message for a link, and takes the link's lock to look at each of its settings.
        new i,record set record=$$add^ZHFILE("BODY",1,0) do text^ZHFILE("BODY",record,2,3,1)
        set record=$$add^ZHFILE("ENVELOPE",1,0) do list^ZHFILE("ENVELOPE",record,2,4,1)
        for i=1:1:32 do lock^ZHTERM($name(^ZHLINK(i#3))) if $$see^ZHTERM(^ZHPAR(i,0))'="" lock -^ZHLINK(i#3)
        do post^ZHKERN("^ZHLINK(""OUT"")")
        quit
        ;
send    ; Queues a message with no lock at all.
        new i,name,number
        for name="BODIES","QUEUED","SENT" do
        . set number=$increment(^ZHSENT(name)) do say^ZHTERM("counted",$name(^ZHSENT(name))_" "_number)
        . for i=1:1:7 do mark^ZHTERM($name(^ZHSENT(name,number,i)))
        . if $$param^ZHKERN("P2")
        quit
        ;
prefer  new i for i=1:1:4 if $$param^ZHKERN("P"_i) do mark^ZHTERM($name(^ZHPAR("CHOICE",user,token,i)))
        quit
