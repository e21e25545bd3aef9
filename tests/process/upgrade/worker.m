worker ; Keeps one lock for life, and counts under another, until ^Stop is set.
 new count,last,longest,now
 set $etrap="set ^Failed($job)=$zstatus halt"
 lock +^Own($job)
 set longest=0,last=$zut
 for count=1:1 do  quit:$data(^Stop)
 . lock +^Count
 . set ^Count=^Count+1,^Done("M",$job)=count
 . lock -^Count
 . tstart ():serial set ^Pair(1)=$get(^Pair(1))+1,^Pair(2)=$get(^Pair(2))-1 tcommit
 . hang .02
 . set now=$zut set:now-last>longest longest=now-last set last=now
 set ^Longest("M",$job)=longest/1E6
 quit
