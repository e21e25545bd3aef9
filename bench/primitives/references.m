references ; Times references that need no trip, in ns: the best of 15 rounds. Run it on Larch and on a file.
        set value=$translate($justify("",40)," ","v")
        for p=1:1:100 for n=1:1:200 set chart(p,"ORD",n,0)=value
        kill ^Chart merge ^Chart=chart,^TMP("R",$job)=chart kill chart
        hang 2 ; An agent caches nothing that has just been written.
        for root="^Chart(","^TMP(""R"",$job," do
        . for order="in order","scattered" do
        . . do time("get","set x="_root_"p,""ORD"",n,0)")
        . . do time("data","set x=$data("_root_"p,""ORD"",n))")
        . . do time("order","set x=$order("_root_"p,""ORD"",n))")
        . . do time("query","set x=$query("_root_"p,""ORD"",n))")
        . . quit:root'["TMP"
        . . do time("set","set "_root_"p,""ORD"",n,0)=value")
        . . do time("set and kill","set "_root_"p,""ORD"",n,1)=value kill ^(1)")
        kill ^Chart,^TMP("R",$job)
        quit
time(name,action)
        new best,loop,round,start
        set loop="for p=1:1:100 for n=1:1:200 "
        if order="scattered" set loop="for i=1:1:20000 set p=i*37#100+1,n=i*53#199+1 "
        set best=1E9
        for round=1:1:15 set start=$zut xecute loop_action set:$zut-start<best best=$zut-start
        write $piece(root,"("),?8,name,?22,order,?32,$justify(best/20,6,0),!
        quit
