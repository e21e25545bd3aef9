# A lock call with a timeout of zero took up to 19 s

**Found by** the tester of [the ration for calls that pass waiters](readers-pass-every-list.md), which brought it.

**How it showed.** 100 sessions with 65 locks each tried a held `^PAT` once a second, above 1,000 waiting lists that had nothing to do with their locks. The median try took 2.4 s, against 0.012 s before.

**Cause.** Any caller with over 64 locks, or with one waiter, counted every place in the queues below its name, and that used up the ration. The count even came before the answer to a try.

**Fix.** A try of a held name is answered before any search. The first search stops at the first wait that the call yields to. Only a call that will queue behind another counts what it passes.
Once that count has taken more steps than the session has locks, it looks at the waits for those locks, and ends if they have too few names to reach the limit.

**Tests.** `BesideOthersWaits.*`, which both failed before.

**Cost.** A try that succeeds looks for holders twice. A call that keeps over 1,024 names waiting elsewhere still counts every place below its name, within the ration.
