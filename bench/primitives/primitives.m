primitives ; Times each primitive from GT.M. See run.py.
        set value=$translate($justify("",40)," ","v")
        if ^Chart(7,200,"note")'=value zhalt 1
        do time("get","set x=^Chart(7,n,""note"")")
        do time("data","set x=$data(^Chart(7,n))")
        do time("order","set x=$order(^Chart(7,n-1))")
        do time("query","set x=$query(^Chart(7,n))")
        do time("set","set ^Out(n)=value")
        do time("increment","set x=$increment(^Count)")
        do time("merge","merge ^Out(n)=^Chart(7,n)")
        do time("kill","kill ^Out(n)")
        set big="" do time("walk, a node","set big=$order(^Big(big)) set:big'="""" x=^Big(big)")
        do time("lock and unlock","lock +^Chart(n) lock -^Chart(n)")
        quit
time(name,action)
        new count,means,median,round,start
        for round=1:1:7 do
        . set start=$zut
        . for count=200:200 xecute "for n=1:1:200 "_action quit:$zut-start>150000
        . set means($zut-start/count+(round/1E9))=""
        set median="" for round=1:1:4 set median=$order(means(median))
        write name,$char(9),median,!
        quit
