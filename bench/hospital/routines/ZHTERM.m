ZHTERM  ; A terminal. Each line of input is a token, which names the action, and an entry point to call.
        ; The action's last line of output is "+" and its screen, or "-" and an error.
        new appointment,line,note,order,ordering,patient,transactions,user,visit,vital
        set $etrap="write ""-"",$zstatus,! halt"
        use $principal:(noecho:nowrap:width=1048576)
        for  read line quit:$zeof!(line="")  do run
        quit
ready   quit
run     new made,screen,sum,token
        set token=$piece(line," "),(made,sum)=0,screen=""
        do @$piece(line," ",2)
        write "+",sum,screen,!
        quit
        ;
see(answer)     ; Adds an answer that no other user can change to the screen's checksum.
        new i for i=1:1:$length(answer) set sum=sum*31+$ascii(answer,i)#999983
        set sum=sum+1
        quit answer
        ;
say(kind,words) ; Shows what depends on other users. actions.py lists the kinds.
        set screen=screen_"|"_kind_" "_words
        quit
        ;
lock(name)
        for  lock +@name:^ZHDD("WAIT") quit:$test
        quit
        ;
now()   new now set now=$horolog
        quit now*86400+$piece(now,",",2)
        ;
count(name)     ; The next number of a counter, which a lock of the caller's protects.
        new number set number=$get(@name)+1,@name=number
        do say("counted",name_" "_number)
        quit number
        ;
mark(name)      ; Sets a node that only this action sets.
        set @name=token do say("marked",name)
        quit
