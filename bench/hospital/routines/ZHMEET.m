ZHMEET  ; Lets the parts of a run begin a step together. Its globals are not the hospital's, and are not checked.
        quit
        ;
meet(step,parts,time)   ; Shows the time that the last part to arrive proposed.
        set:$increment(^ZMEET(step))=parts ^ZMEETAT(step)=time
        for  quit:$data(^ZMEETAT(step))  hang .2
        do say^ZHTERM("met",^ZMEETAT(step))
        quit
