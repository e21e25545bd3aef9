ZBCHART ; The clinic's programs. Each puts every answer that it reads on its screen, where the benchmark checks it.
        quit
        ;
read    ; The header and the newest entries, with the dictionary's definition of each field.
        new count,entry,field,file,i,patient,start,value
        set patient=$piece(line,tab,2),count=$piece(line,tab,3),start=$zut
        set screen=^ZBPAT(patient,0)_tab
        set entry=^ZBPAT(patient,"ORD",0),screen=screen_entry_tab_^ZBPAT(patient,"DOSE")_tab,entry=entry+1
        for i=1:1:count set entry=$order(^ZBPAT(patient,"ORD",entry),-1),screen=screen_entry_tab do
        . set field=""
        . for  set field=$order(^ZBPAT(patient,"ORD",entry,field)),screen=screen_field_tab quit:field=""  do
        . . set value=^ZBPAT(patient,"ORD",entry,field) set:field=0 file=$$file(value)
        . . set screen=screen_value_tab_^ZBDD(file,field,0)_tab_$data(^ZBDD(file,field,"V"))_tab
        set screen=screen_($zut-start)
        quit
        ;
file(first)     ; An entry's first field says which file of the dictionary defines it. Low numbers are commoner.
        new text set text=$piece(first,"^",2)
        quit $ascii(text,1)*128+$ascii(text,2)#$piece("1 3 6 12 25 50 100 200"," ",$ascii(text,3)#8+1)+1
        ;
number  ; Shows the header of the order file, and leaves it locked for the save.
        lock +^ZBOR(0) set screen=$get(^ZBOR(0))
        quit
        ;
save    ; Adds an order, and an entry to the chart, as FileMan adds a record and a subrecord: it reads the
        ; dictionary before each write, reads the record back, and locks what it has already locked.
        new entry,field,file,header,index,lane,order,patient,record
        set patient=$piece(line,tab,2),entry=$piece(line,tab,3),order=$piece(line,tab,4)
        set lane=$piece(line,tab,5),header=$piece(line,tab,6),record=$piece(line,tab,7)
        set file=$$file($piece(line,tab,14))
        ;
        do define(0)
        lock +^ZBOR(order) do show($data(^ZBOR(order)))
        set ^ZBOR(order,0)=record
        if header set ^ZBOR(0)=header lock -^ZBOR(0)
        for field=1:1:6 do define(field) set ^ZBOR(order,field)=$piece(line,tab,7+field)
        lock +^ZBOR(order) do show(^ZBOR(order,0)) lock -^ZBOR(order) lock -^ZBOR(order)
        ;
        lock +^ZBPAT(patient,"ORD",0) do show(^ZBPAT(patient,"ORD",0))
        lock +^ZBPAT(patient,"ORD",entry)
        set ^ZBPAT(patient,"ORD",entry,0)=$piece(line,tab,14)
        lock -^ZBPAT(patient,"ORD",0)
        for field=1:1:7 do define(field) set ^ZBPAT(patient,"ORD",entry,field)=$piece(line,tab,14+field)
        lock +^ZBPAT(patient,"ORD",entry) do show(^ZBPAT(patient,"ORD",entry,0))
        lock -^ZBPAT(patient,"ORD",entry) lock -^ZBPAT(patient,"ORD",entry)
        ;
        for index=1:1:3 do
        . set ^ZBOR($piece("AD AP AW"," ",index),$piece(line,tab,21+index),order)=""
        . do define(index),show(^ZBOR(order,0))
        do show($increment(^ZBPAT(patient,"DOSE")))
        set ^ZBPAT(patient,"ORD",0)=entry,^ZBQ(lane,order)=record
        do show(^ZBPAT(patient,"ORD",0))
        lock -^ZBPAT(patient)
        quit
        ;
define(field)   do show(^ZBDD(file,field,0)),show($data(^ZBDD(file,field,"V")))
        quit
show(answer)    set screen=screen_answer_tab
        quit
        ;
deliver ; The first message of a lane, if it has one.
        new lane,order set lane=$piece(line,tab,2),order=$order(^ZBQ(lane,"")) quit:order=""
        do show(order),show(^ZBQ(lane,order)),show(^ZBOR(order,0)),show($increment(^ZBOR(order,"SENT")))
        kill ^ZBQ(lane,order)
        quit
