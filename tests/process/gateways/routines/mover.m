mover ; A site at work: transfers that span two regions, among updates of every other kind.
 quit
setup for account=1:1:50 set ^ACCT(account)=0
 set ^FAR("sum")=0
 for node=1:1:2000 set ^OLD(node,"x")=node
 quit
work for  quit:$get(^STOP)  do transfer,other hang:'$random(20) .005
 quit
transfer tstart ():transactionid="batch"
 set amount=$random(200)-100
 if $increment(^ACCT($random(50)+1),amount),1
 set ^FAR("sum")=^FAR("sum")+amount
 if '$random(10) kill ^FAR("last") set ^FAR("last",amount)="",^NOTE("last")=amount
 if '$random(30) trollback  quit
 tcommit
 quit
other set node=$random(300)-100/8,kind=$random(8)
 if kind<3 set ^NOTE(node,$char(0,1,2,200)_$random(5))=$justify($random(1E6),$random(90)) quit
 if kind=3 kill ^NOTE(node) quit
 if kind=4 zkill ^FAR(node) quit
 if kind=5 set ^FAR(node)="",^FAR(node,1E20)=$increment(^COUNT) quit
 if kind=6 merge ^FAR("copy",node)=^NOTE(node) quit
 kill ^OLD($random(4000))
 if '$random(200) set ^NOTE("big")=$justify(node,$random(400000))
 quit
