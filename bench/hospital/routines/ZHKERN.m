ZHKERN  ; What the applications share: parameters, events, mail and alerts.
        quit
        ;
param(name)     ; The value at the first level that has one.
        new id,kind,level,owner,value set id=$order(^ZHPAR("B",name,0)),level=0,value=""
        for  set level=$order(^ZHPAR(id,"LEVEL",level)) quit:'level  do  quit:value'=""
        . set kind=$$see^ZHTERM(^ZHPAR(id,"LEVEL",level,0))
        . set owner=$select(kind="USER":user,kind="SERVICE":$$raw^ZHFILE("USER",user,"ITEM"),1:1)
        . set value=$$see^ZHTERM($get(^ZHPAR("VALUE",id,kind,owner)))
        quit value
        ;
event(name,file,record) ; Tells the event's subscribers about a record.
        new event,i,subscriber set event=$order(^ZHEVENT("B",name,0)),i=0
        for  set i=$order(^ZHEVENT(event,"TO",i)) quit:'i  do
        . set subscriber=^ZHEVENT(event,"TO",i,0) quit:$data(^ZHEVENT(subscriber,"OFF"))
        . xecute $$see^ZHTERM(^ZHEVENT(subscriber,"CODE"))
        kill ^TMP($job,"EVENT")
        quit
        ;
notice(name)    ; A subscriber. A parameter says which item it compares the record with.
        new item,label set item=$$param(name)
        set ^TMP($job,"EVENT",subscriber)=$$get^ZHFILE("ITEM",item,"ITEM")
        for label="PATIENT","STATUS" if $data(^ZHDD(file,"B",label)) do
        . set ^TMP($job,"EVENT",subscriber,label)=$$get^ZHFILE(file,record,label)
        quit
        ;
number(name)    ; Counters live among the parameters.
        new number do lock^ZHTERM($name(^ZHPAR("SITE",name)))
        set number=$$count^ZHTERM($name(^ZHPAR("SITE",name)))
        lock -^ZHPAR("SITE",name)
        quit number
        ;
changed(queued) ; The dictionary calls this after a change that other systems must hear of.
        if $$number("CHANGE") do reindex^ZHFILE("CHANGE",$$add^ZHFILE("CHANGE",1,0))
        do:queued queue^ZHTASK
        quit
        ;
post(box)       ; Adds to the end of a user's list.
        new entry do lock^ZHTERM(box)
        set entry=$$count^ZHTERM($name(@box@(0)))
        do mark^ZHTERM($name(@box@(entry))),mark^ZHTERM($name(@box@("NEW",entry)))
        lock -@box
        quit
        ;
mail(to)        new message set message=$$add^ZHFILE("MESSAGE",1,1)
        do text^ZHFILE("MESSAGE",message,2,1,0),list^ZHFILE("MESSAGE",message,3,4,1)
        do post($name(^ZHBOX("MAIL",user))),post($name(^ZHBOX("MAIL",to)))
        do event("MAIL","MESSAGE",message)
        quit
        ;
alert(to)       new alert set alert=$$insert^ZHFILE("ALERT",1,0)
        do list^ZHFILE("ALERT",alert,2,5,1),post($name(^ZHBOX("ALERT",to)))
        do event("ALERT","ALERT",alert)
        quit
