# A `LOCK` that fails in a call-in can cost the outer one a name (open)

**Found by** the tester of the M fixes. A regression from the fix for a failed inner `LOCK`.

**How it showed.** `lock +(@$&p.name(),^C):1` set `$TEST` while another process held the name. It takes six levels of indirection on GT.M, five on YottaDB, and a `LOCK` that fails in the call-in.

**Cause.** By reading, `$ZLEVEL` starts again in a call-in, so `forget_ended_functions` keeps the failed command's record.

**Not tried, for want of time.** Note the depth of call-ins beside the level. The change stays, since the old bug needed only an extrinsic function.

**Test.** None yet.
