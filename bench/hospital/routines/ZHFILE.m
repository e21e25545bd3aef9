ZHFILE  ; The file manager. It knows files only through the dictionary, which it reads again at every step.
        quit
        ;
root(file)      if '$data(^ZHDD(file,0)) set $ecode=",U1,"
        quit $$see^ZHTERM(^ZHDD(file,0,"ROOT"))
        ;
define(file,label)      ; Sets the caller's field, target, node and piece.
        new text set field=$order(^ZHDD(file,"B",label,0)),text=$$see^ZHTERM(^ZHDD(file,field,0))
        set target=$piece(text,"^",2),node=$piece(text,"^",3),piece=$piece(text,"^",4)
        quit
        ;
raw(file,record,label)  new field,node,piece,root,target
        set root=$$root(file) do define(file,label)
        quit $piece($get(@root@(record,node)),"^",piece)
        ;
get(file,record,label)  ; A field as people see it: a pointer gives its target's name.
        new field,node,piece,root,target,value
        set root=$$root(file) do define(file,label)
        if '$data(@root@(record)) set $ecode=",U2,"
        set value=$piece($get(@root@(record,node)),"^",piece)
        if target'="",value quit $$get(target,value,"NAME")
        xecute $get(^ZHDD(file,field,"SHOW"))
        quit $$see^ZHTERM(value)
        ;
find(file,name) new record,root
        set root=$$root(file),record=$order(@root@("B",name,0))
        if $$get(file,record,"NAME")'=name set $ecode=",U3,"
        quit record
        ;
put(file,record,label,value)    new field,node,old,piece,root,target
        set root=$$root(file) do define(file,label)
        xecute $$see^ZHTERM(^ZHDD(file,field,"CHECK"))
        if target'="",$$get(target,value,"NAME")="" set $ecode=",U2,"
        set old=$piece($get(@root@(record,node)),"^",piece)
        do:old'="" index(old,"KILL")
        set $piece(@root@(record,node),"^",piece)=value
        do index(value,"SET")
        do:$data(^ZHDD(file,field,"AUDIT")) audit
        xecute $get(^ZHDD(file,field,"AFTER"))
        quit
        ;
index(value,how)        ; Runs the dictionary's code for each index of the caller's field.
        new i set i=0
        for  set i=$order(^ZHDD(file,field,"INDEX",i)) quit:'i  xecute $$see^ZHTERM(^(i,how))
        quit
        ;
audit   ; The header is only a hint, which is read and set outside every lock.
        new entry,time set entry=+$get(^ZHAUDIT(file,0)),time=$$now^ZHTERM
        for  set entry=entry+1 if '$data(^ZHAUDIT(file,entry)) quit:$$claim($name(^ZHAUDIT(file,entry)),0)
        set ^ZHAUDIT(file,entry,0)=record
        lock -^ZHAUDIT(file,entry)
        set ^ZHAUDIT(file,0)=entry
        set ^ZHAUDIT(file,"D",time,entry)="",^ZHAUDIT(file,"U",user,entry)="",^ZHAUDIT(file,"B",record,entry)=""
        set ^ZHAUDIT(file,entry,0)=^ZHAUDIT(file,entry,0)_"^"_field_"^"_time_"^"_user
        set ^ZHAUDIT(file,entry,1)=old_"^"_value
        do say^ZHTERM("audited",file_" "_entry_" "_record_" "_value)
        quit
        ;
claim(name,seconds)     ; Locks a record, if it is still free by then.
        lock +@name:seconds else  quit 0
        if $data(@name) lock -@name quit 0
        quit 1
        ;
add(file,item,texts)    ; Adds a record, whose number it chooses under the header's lock.
        new record,root set root=$$root(file)
        do stage,lock^ZHTERM($name(@root@(0)))
        set record=+@root@(0) for  set record=record+1 if '$data(@root@(record)) quit:$$claim($name(@root@(record)),0)
        do enter,fill
        quit record
        ;
insert(file,item,texts) ; Adds a record too, but locks the one that it hopes for before it locks the header.
        new record,root set root=$$root(file)
        do stage
        set record=+@root@(0)
        for  set record=record+1 if '$data(@root@(record)) quit:$$claim($name(@root@(record)),^ZHDD("WAIT"))
        do lock^ZHTERM($name(@root@(0))),enter,fill
        quit record
        ;
stage   ; Lists the new record's fields in scratch, if the file has them.
        new i,label,values
        set values("PATIENT")=$get(patient),values("USER")=user,values("STATUS")="new",values("ITEM")=item
        for i=1:1:texts set values("TEXT"_i)=token_"/"_i
        kill ^TMP($job,"ADD",file)
        set label="" for  set label=$order(values(label)) quit:label=""  do
        . set i=$order(^ZHDD(file,"B",label,0)) if i set ^TMP($job,"ADD",file,i)=label_"^"_values(label)
        quit
        ;
enter   ; With both locked: the header has the last record and a count, and the record is stamped.
        new field,header,name,node,piece,target,time
        set header=@root@(0),name=token_"."_$increment(made),time=$$now^ZHTERM
        set $piece(header,"^",2)=$piece(header,"^",2)+1 set:record>header $piece(header,"^")=record
        set @root@(record,0)=name_"^"_time_"^"_$piece(header,"^",2),@root@(0)=header
        lock -@root@(0)
        do define(file,"NAME"),index(name,"SET"),define(file,"WHEN"),index(time,"SET")
        lock -@root@(record)
        do say^ZHTERM("added",file_" "_record_" "_name_" "_+$get(patient))
        quit
        ;
fill    new i,text set i=0
        for  set i=$order(^TMP($job,"ADD",file,i)) quit:'i  set text=^(i) do put(file,record,$piece(text,"^"),$piece(text,"^",2))
        kill ^TMP($job,"ADD",file)
        quit
        ;
list(file,record,node,entries,locking)  ; Adds entries to a list within a record, which has a header and an index.
        new entry,i,list set list=$name(@$$root(file)@(record,node))
        for i=1:1:entries do
        . do:locking lock^ZHTERM($name(@list@(0)))
        . set entry=$get(@list@(0))+1,@list@(entry,0)=$$get(file,record,"NAME")_"/"_entry,@list@(0)=entry
        . lock:locking -@list@(0)
        . set @list@("B",@list@(entry,0),entry)=""
        quit
        ;
text(file,record,node,lines,merging)    ; Replaces a record's text, from scratch.
        new i,text set text=$name(@$$root(file)@(record,node))
        for i=1:1:lines set ^TMP($job,"TEXT",i,0)="Line "_i_" of "_token_", which says how the patient is doing."
        kill @text
        if merging merge @text=^TMP($job,"TEXT")
        else  for i=1:1:lines set @text@(i,0)=^TMP($job,"TEXT",i,0)
        set @text@(0)=lines
        kill ^TMP($job,"TEXT")
        quit
        ;
indexes(file,record,how)        ; Sets or kills a record's entries in all its file's indexes.
        new field,label,node,piece,root,target,value set root=$$root(file),label=""
        for  set label=$order(^ZHDD(file,"INDEXED",label)) quit:label=""  do
        . do define(file,label)
        . set value=$piece($get(@root@(record,node)),"^",piece) do:value'="" index(value,how)
        quit
        ;
reindex(file,record)    new entry,node,root set root=$$root(file)
        do lock^ZHTERM($name(@root@(record))),indexes(file,record,"KILL"),indexes(file,record,"SET")
        set node=1 for  set node=$order(@root@(record,node)) quit:'node  do:$data(@root@(record,node,"B"))
        . for entry=1:1:@root@(record,node,0) do
        . . kill @root@(record,node,"B",@root@(record,node,entry,0),entry)
        . . set @root@(record,node,"B",$$see^ZHTERM(@root@(record,node,entry,0)),entry)=""
        lock -@root@(record)
        quit
        ;
delete(file,record)     new root set root=$$root(file)
        do lock^ZHTERM($name(@root@(record))),say^ZHTERM("deleted",$$get(file,record,"NAME"))
        do indexes(file,record,"KILL")
        kill @root@(record)
        lock -@root@(record)
        quit
