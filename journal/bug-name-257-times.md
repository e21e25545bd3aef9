# A name given 257 times in one `LOCK` counted once

**Found by** the project's own records. One unlock freed it.

**Cause.** GT.M sends the repeats in one byte.

**Fix.** With [the hooks](bug-nested-lock-drops-names.md), the library counts the names that were given. If a multiple of 256 is missing, it raises `LIMIT`.

**Test.** `test_a_name_that_one_lock_gives_257_times_is_never_counted_once`.

**Still open** on the port, where that test is an expected failure, and in a list that also repeats a local name or has names in a second remote region. An error raised from the hook itself would leave GT.M's marks on the list's local names, and a later `LOCK` would pass over those.
