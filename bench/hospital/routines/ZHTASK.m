ZHTASK  ; Background tasks. One manager moves each from the schedule to the ready list, and workers run them.
        quit
        ;
queue   new i,task,time set time=$$now^ZHTERM
        do lock^ZHTERM("^ZHTASK(0)")
        set task=$$count^ZHTERM("^ZHTASK(0)") do lock^ZHTERM($name(^ZHTASK(task)))
        set ^ZHTASK(task,"STATE")="new"
        lock -^ZHTASK(0)
        set ^ZHTASK(task,"FOR")=token
        for i=1:1:19 set ^ZHTASK(task,"SAVED",i)=token_"/"_i
        set ^ZHTASK(task,"STATE")="scheduled"
        do lock^ZHTERM($name(^ZHQUEUE("LIVE","DUE")))
        set ^ZHQUEUE("LIVE","DUE",time,task)=""
        lock -^ZHQUEUE("LIVE","DUE"),-^ZHTASK(task)
        do say^ZHTERM("queued",task)
        quit
        ;
stop(queue)     set ^ZHQUEUE(queue,"STOP")=1
        quit
        ;
over(queue)     ; Only the live queue waits for more.
        if $data(^ZHQUEUE(queue,"STOP")) quit 1
        quit queue'="LIVE"&'$data(^ZHQUEUE(queue,"DUE"))&'$data(^ZHQUEUE(queue,"READY"))
        ;
take(list)      ; Removes a list's first task and leaves it locked. Sets the caller's time.
        new task set task=0
        do lock^ZHTERM(list)
        set time=$order(@list@("")) if time do
        . set task=$order(@list@(time,"")) do lock^ZHTERM($name(^ZHTASK(task)))
        . kill @list@(time,task)
        lock -@list
        quit task
        ;
state(state)    set ^ZHTASK(task,"STATE")=$piece(^ZHTASK(task,"STATE"),"^")_"^"_state
        quit
        ;
manage(queue)   new step,task,time
        for  quit:$$over(queue)  do
        . if '$data(^ZHQUEUE(queue,"DUE")) hang .02 quit
        . set ^ZHQUEUE(queue,"ALIVE")=$horolog,task=$$take($name(^ZHQUEUE(queue,"DUE")))
        . for step="seen","checked","placed","routed","device","priority","sent" do state(step)
        . do lock^ZHTERM($name(^ZHQUEUE(queue,"READY"))),state("ready")
        . set ^ZHQUEUE(queue,"READY",time,task)=""
        . lock -^ZHTASK(task),-^ZHQUEUE(queue,"READY")
        . do lock^ZHTERM($name(^ZHQUEUE(queue,"IDLE")))
        . set step=$order(^ZHQUEUE(queue,"IDLE",""))
        . lock
        quit
        ;
work(queue)     new i,ran,task,time set ran=0
        do idle(1)
        for  quit:$$over(queue)  do
        . if '$data(^ZHQUEUE(queue,"READY")) hang .02+($random(40)/1000) quit
        . set task=$$take($name(^ZHQUEUE(queue,"READY"))) quit:'task
        . do idle(0),state("taken")
        . set i="" for  set i=$order(^ZHTASK(task,"SAVED",i)) quit:'i  set ^ZHJOB($job,i)=^(i)
        . do state("running")
        . set ^ZHRAN(task)=$get(^ZHRAN(task))_^ZHTASK(task,"FOR")
        . do state("done") set ran=ran+1
        . kill ^ZHTASK(task),^ZHJOB($job)
        . lock
        . do idle(1)
        do idle(0),say^ZHTERM("ran",ran)
        quit
        ;
idle(idle)      do lock^ZHTERM($name(^ZHQUEUE(queue,"IDLE")))
        if idle set ^ZHQUEUE(queue,"IDLE",$job)=""
        else  kill ^ZHQUEUE(queue,"IDLE",$job)
        lock -^ZHQUEUE(queue,"IDLE")
        quit
