# A wait for an ancestor stopped every chart for ever longer

Say programs hold `^PAT(n)` while a job of theirs, in another session, locks another chart. A report's wait for `^PAT` insisted, which stopped the jobs, so their parents kept their locks and it never won.
Each try was twice as long. In 30 s a bystander's lock waited 0.4, 0.7, 1.1, 2.1, 4.2 and 8.2 s, though no lock was otherwise held for over half a second. In 0.7.0 only the report waited.

A try now lasts at most four times the age of the oldest lock in its way when it begins, and the rests between tries go on doubling. Those locks were granted during the rest, so their age shows how long they are held when nothing stops anybody.
Long holds still double the tries. A fixed limit was the other option, but then holds longer than it would starve the wait again.

That starved waits behind queues, and [another rule](k20-ancestor-starves.md) has replaced it.
