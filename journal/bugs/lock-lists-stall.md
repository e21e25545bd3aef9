# A lock call stalled everybody when others waited for the same long list

**Found by** the tester of the state machine and the store.

**How it showed.** With 15 sessions waiting for 1,024 names, the holder of the last one locked the whole list. A bystander's set waited over a second.

**Cause.** A wait stands in the queue of each of its names, and `any_wait_ahead` searched its whole list each time that it met it. `may_close_cycle` and `Dependents` did the same.

**Fix.** Each looks at a wait once. `any_wait_ahead` also skips names below one that it has searched. No answer changes, so no format does.

**Tests.** `LongLists.*`. The count of steps was one for a whole list, which hid this, and is now one for each name.

**Cost.** None.
