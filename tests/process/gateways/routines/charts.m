charts  ; Patients name their orders, which name drugs and users, which name classes.
        quit
        ;
draw(n) set seed=seed*1103515+12345#2147483647
        quit seed\7#n+1
        ;
fill(patients) new i,n set seed=1
        for i=1:1:200 do
        . set ^DRUG(i,0)="drug"_i_"^"_$$draw(30),^USER(i,0)="user"_i,^CLASS(i,0)="class"_i,^SECRET(i,0)="secret"_i
        for i=1:1:patients do
        . set ^PAT(i,0)="name"_i_"^"_$$draw(200)_"^"_$$draw(200),^PAT("B","name"_i,i)=""
        . for n=2:1:$$draw(6) do order(i)
        quit
        ;
order(patient) ; Some name a drug that doesn't exist, and some are long.
        new n set n=$get(^ORDER)+1,^ORDER=n
        set ^ORDER(n,0)=patient_"^"_$$draw(210)_"^"_$$draw(200),^ORDER(n,1)=$justify(n,$select(n#40:30,1:20000))
        set (^PAT(patient,"O",n),^ORDER("P",patient,n))=""
        quit
        ;
show(text) write $length(text),":",$extract(text,$length(text)-30,$length(text))," "
        quit
        ;
secret(n) ; On a file, `denied` stands for the rights.
        if $get(denied) write "denied " quit
        new $etrap set $etrap="if $zstatus[""DENIED"" write ""denied "" set $ecode="""""
        do show(^SECRET(n,0))
        quit
        ;
view(patient,way) new chart,drug,n,node,order
        set chart=^PAT(patient,0)
        do show(chart),show($get(^USER($piece(chart,"^",2),0))),secret($piece(chart,"^",3))
        set n="" for  set n=$select(way#2:$order(^PAT(patient,"O",n)),1:$order(^ORDER("P",patient,n),-1)) quit:n=""  do
        . set order=^ORDER(n,0),drug=$get(^DRUG($piece(order,"^",2),0))
        . do show(order),show(drug),show($data(^ORDER(n,2))),show(^USER($piece(order,"^",3),0))
        . if drug'="" do show(^CLASS($piece(drug,"^",2),0))
        . if way=3 kill node merge node=^ORDER(n) do show($get(node(1))),show($get(node(2)))
        . if way=4 set node=$name(^ORDER(n)) for  set node=$query(@node) quit:$qsubscript(node,1)'=n  do show(node_@node)
        quit
        ;
report(from) new i,name set name="name"_from
        for i=1:1:10 set name=$order(^PAT("B",name)) quit:name=""  do view($order(^(name,"")),1)
        quit
        ;
edit(patient,seed) new chart,drug,kind,n
        set kind=$$draw(12),chart=^PAT(patient,0),n=$order(^PAT(patient,"O",""),$select(seed#2:1,1:-1))
        if kind<3!(n="") do order(patient) quit
        set drug=$piece(^ORDER(n,0),"^",2)
        if kind=3 set $piece(^PAT(patient,0),"^",2)=$$draw(210)
        if kind=4 set ^USER($piece(chart,"^",2),0)="user"_seed,^SECRET($piece(chart,"^",3),0)="secret"_seed
        if kind=5 kill ^ORDER(n),^PAT(patient,"O",n),^ORDER("P",patient,n)
        if kind=6 set $piece(^ORDER(n,0),"^",2)=$$draw(210)
        if kind=7 set ^DRUG(drug,0)="drug"_seed_"^"_$$draw(30)
        if kind=8 set ^ORDER(n,2)=seed
        if kind=9 kill ^DRUG(drug)
        if kind=10,$data(^DRUG(drug,0)) set ^CLASS($piece(^(0),"^",2),0)="class"_seed
        if kind=11 merge ^ORDER(n,2)=^PAT(patient)
        if kind=12 zkill ^ORDER(n,1) if $increment(^ORDER(n,3))
        quit
