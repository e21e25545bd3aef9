# Readers that each pass thousands of lists take minutes to be served (open)

**Found by** the tester of [the fix that rations them](readers-pass-every-list.md), which had dropped the test of their total work.

**How it shows.** 3,000 sharers of `^X` ask for `^PAT` past 3,000 lists of `^X` and 15 charts. The last is served after 155 s. Other calls that need long searches are put off meanwhile.

**Cause.** Each reader looks at each list, since each list may or may not wait for its locks. The ration spreads that work and doesn't lessen it.

**Not tried.** Remembering one reader's answer for the next helps only if their locks are alike, and it would have to be stored, since the steps decide answers.

**Tests.** `ReadersPastLists.TakeLinearWorkInAll` is the expected failure. `AreAllServedInTheEnd` shows that every reader that is put off gets its lock.
