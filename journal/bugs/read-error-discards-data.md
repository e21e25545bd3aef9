# A failed read was taken for damage

**Found by** the tester who read the code against outside docs and sources.

**How it showed.** One `EIO` on `identity`, or on a `stat` of a table, made a starting server set its sound data aside. A second such start deleted that data.

**Cause.** `read_file` used a stream, which hides a failed read, so `identity` seemed empty. RocksDB reports any failed `stat` as corruption, and our file system
wrapper didn't cover that call. And `set_aside` deleted the last set whether or not anything had replaced it.

**Fix.** `read_file` calls `read`. The wrapper also stops at a failed `GetFileSize`, `FileExists` or `GetChildren`. A server that has caught up puts `REPLACED` in `damaged/`,
and only then may the next damage delete it. `File::read_into` had the same fault in another form: a buffered read that fails partway gives a short count, which the log took for
its end. It now reads on, and so meets the error. That last change has no test.

**Tests.** `AFailedReadIsNotDamage`, `AFailedStatIsNotDamage`, `WhatWasSetAsideStaysUntilTheServerHasCaughtUp`, and
`test_files_that_were_set_aside_go_at_the_next_damage_once_the_server_has_caught_up`.

**Cost.** A server that is damaged again before it has caught up keeps both sets, and needs the room. Never deleting was rejected: each set is a whole database.
