teller ; Runs each line of its input as one step, and prints its tries and answers. `T` asks for a transaction.
 set $etrap="use $principal write ""error "",$zstatus,! zhalt 3"
 use $principal:(nowrap:exception="zhalt:$zeof 0 xecute $etrap")
 for  read line quit:$zeof  set tries=0 do @$extract(line) write "[",tries,",[",$extract(out,2,$length(out)),"]]",!
 quit
T tstart ()
 do P
 tcommit
 quit
P set out="",tries=tries+1 xecute $extract(line,2,$length(line))
 quit
tell(value) set out=out_","_$select(value="":"null",1:value)
 quit
walk(root) new at,depth,nodes,level
 set at=root,depth=$qlength(root),nodes=""
 do:$data(@at)#2 node
 for  set at=$query(@at) quit:at=""  quit:$name(@at,depth)'=root  do node
 quit "["_$extract(nodes,2,$length(nodes))_"]"
node set nodes=nodes_",["
 for level=2:1:$qlength(at) set nodes=nodes_$qsubscript(at,level)_","
 set nodes=nodes_@at_"]"
 quit
