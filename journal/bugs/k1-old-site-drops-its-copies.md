# A returning site dropped writes that had survived

**Found by** the tester of sites.

**How it showed.** The promoted site burnt while the old one caught up. 24 of 100 writes that both had held were gone,
and in no list.

**Cause.** `give_up` dropped the whole log. A store that had lost writes was set aside, and nothing could bring it back.

**Fix.** `cut_for` cuts the log where the histories part, for the real folder and the simulator alike. A folder that
must be set aside is kept whole. If the server then hears no leader before it has caught up, it takes that back, fenced,
and can be promoted.

**Tests.** `test_only_listed_writes_are_lost*`, which was an expected failure, with and without the lost writes in the
stores.

**Cost.** A break in the link during such a copy restarts the server twice. The files copied so far are kept.
