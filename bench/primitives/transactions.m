transactions ; See bench/m_transactions.py. Each empty line makes its run wait for the disks.
        quit
large   ; Writes the median ms of a transaction of 1,000 reads and 50 sets, and of one plain set.
        for n=1:1:1000 set table(n)=n
        merge ^Table=table hang 2
        write $$median("do save")," ",$$median("set ^Plain=round"),!
        quit
save    tstart ()
        for n=1:1:1000 set x=^Table(n)
        for n=1:1:50 set ^Saved(round,n)=x
        tcommit
        quit
median(action)
        new ms,round,start,times
        for round=1:1:201 set start=$zut xecute action write ! set times($zut-start+(round/1E3))=""
        set ms="" for round=1:1:101 set ms=$order(times(ms))
        quit ms\10/100
hot     ; Reads and sets one node for five seconds. Writes the commits, the most restarts, and the longest ms.
        new (commits,longest,most) set (commits,longest,most)=0
        if $increment(^Ready) for  quit:^Ready=$zcmdline  hang .01
        set end=$zut+5E6
        for  set start=$zut quit:start>end  do
        . tstart ()
        . set ^Hot=$get(^Hot)+1 set:$trestart>most most=$trestart
        . tcommit  write !
        . set commits=commits+1 set:$zut-start>longest longest=$zut-start
        write commits," ",most," ",longest\1000,!
        quit
