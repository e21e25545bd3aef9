orders  ; A clerk places orders until ^STOP is set, and prints each one's number.
        for  quit:$data(^STOP)  write $$order($random(20)+1),! hang .02
        quit
order(patient)
        new number
        lock +^PAT(patient)
        tstart ():serial
        set (number,^ORD)=$get(^ORD)+1
        set ^ORD(number)=patient,^PAT(patient,"orders",number)=""
        tcommit
        lock -^PAT(patient)
        quit number
stored  ; Prints the number of each order that is in its patient's chart.
        set number=""
        for  set number=$order(^ORD(number)) quit:number=""  do
        . write:$data(^PAT(^ORD(number),"orders",number)) number,!
        quit
