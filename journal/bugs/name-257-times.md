# A name given 257 times in one `LOCK` counted once

**Found by** the project's own records. One unlock freed it. The tester of the fixes for M then broke the first fix.

**Cause.** GT.M sends the repeats in one byte.

**Fix.** With [the hooks](nested-lock-drops-names.md), the library keeps each name that was given, and raises `LIMIT` if one comes over 256 times.

**Test.** `test_a_name_that_one_lock_gives_257_times_is_never_counted_once`, `test_a_name_may_be_given_256_times_and_no_more_beside_any_others`.

**What failed.** The first fix compared the number of names given with the number sent. Repeated local names and those of a second region hid a wrap, or looked like one.
An error raised from the hook itself would leave GT.M's marks on the list's local names, and a later `LOCK` would pass over those.
