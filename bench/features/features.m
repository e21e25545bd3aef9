features ; Does the jobs of time_features.py in unmodified M.
        set filler=$translate($justify("",1048576)," ","v"),value=$extract(filler,1,40)
        for  read line quit:$zeof  set size=$piece(line," ",2),answer=0 do @$piece(line," ") write answer,!
        quit
transaction
        tstart (answer)
        for node=1:1:size set count=^Count(node)+1,^Count(node)=count,answer=answer+count
        tcommit
        quit
set     set ^Value=$extract(filler,1,size)
        quit
get     set answer=$length(^Value)
        quit
load    for node=1:1:size set ^Nodes(node)=value
        quit
walk    set node="" for  set node=$order(^Nodes(node)) quit:node=""  set answer=answer+$length(^Nodes(node))
        quit
