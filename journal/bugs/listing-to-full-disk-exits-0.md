# A listing that couldn't be written exited 0

Output that fits in stdio's buffer is written at the exit, where nobody looked at the result. `main` now flushes it, for
every command. A closed pipe stays silent, so `larch sessions | head -1` is no failure.
