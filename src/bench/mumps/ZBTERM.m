ZBTERM  ; One terminal of the benchmark. Each line of input names an entry point and gives its arguments,
        ; between tabs. The answer is one line: "+" and the screen, or "-" and an error.
        new line,screen,tab set tab=$char(9)
        use $principal:(nowrap:width=1048576)
        for  read line quit:$zeof  do run
        quit
run     new $estack,$etrap set $etrap="quit:$estack  goto failed"
        set screen="" do @$piece(line,tab)
        write "+",screen,!
        quit
failed  set $ecode="" write "-",$zstatus,!
        quit
        ;
        ; Single calls, for loading, checking and the steps between a chart's screens.
get     set:$data(@$piece(line,tab,2))#2 screen="="_@$piece(line,tab,2)
        quit
data    set screen=$data(@$piece(line,tab,2))
        quit
order   set screen=$order(@$piece(line,tab,2),$piece(line,tab,3))
        quit
set     set @$piece(line,tab,2)=$piece(line,tab,3)
        quit
incr    set screen=$increment(@$piece(line,tab,2))
        quit
kill    kill @$piece(line,tab,2)
        quit
lock    xecute "lock +"_$piece(line,tab,2)_$piece(line,tab,3) set screen=$piece(line,tab,3)=""!$test
        quit
unlock  lock -@$piece(line,tab,2)
        quit
batch   ; The updates follow, one to a line. All are read first, so that an error leaves none as input.
        new count,i,lines set count=$piece(line,tab,2)
        for i=1:1:count read lines(i)
        for i=1:1:count set line=lines(i) do @$piece(line,tab)
        quit
page    new node set node=$piece(line,tab,2)
        for  set node=$query(@node) quit:node=""  set screen=screen_node_tab_@node_tab quit:$length(screen)>200000
        quit
