# A `LOCK` took or freed the names of a failed `LOCK` inside its first argument

**Found by** the tester of the M library. In `lock +^B($$slot())`, the function's own `LOCK` raised an error, which it trapped. The outer command then locked those names too, or with `-` freed them.

**Cause.** The engine empties its list of remote names only as a command begins, and the outer one had begun before. [The guard](nested-lock-drops-names.md) acted only if the outer command had a name already.

**Fix.** If another command has begun since, the list is emptied again before the first name. That brought [a bug of its own](indirect-lock-loses-name.md).

**Test.** `test_a_lock_that_failed_inside_the_first_name_of_another_adds_no_name_to_it`.

**Cost.** None.
