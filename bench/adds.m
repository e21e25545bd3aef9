adds	; Adds records to one file in FileMan's way until ^ZBSTOP is set. See gtm_adds.py.
	new number
	for  quit:$data(^ZBSTOP)  do
	. if $get(^ZBFILE(0))
	. lock +^ZBFILE(0)
	. set number=$get(^ZBFILE(0))+1
	. if +$order(^ZBFILE("A"),-1)+1'=number!$data(^ZBFILE(number)) write "a stale read under the lock",! zhalt 1
	. lock +^ZBFILE(number)
	. set ^ZBFILE(number,0)="record",^ZBFILE(0)=number
	. lock -^ZBFILE(0)
	. set ^ZBFILE(number,1)="field",^ZBFILE("B",$random(1000000),number)=""
	. lock -^ZBFILE(number)
	quit
