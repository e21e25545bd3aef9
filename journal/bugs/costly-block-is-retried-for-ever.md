# A costly block was refused and sent again for ever

**Found by** the tester of the state machine's fixes. A regression from 0.6.0.

**How it showed.** A block listed 60 documents of 1 MB while another session wrote below one, ten times a second. Beside an import, or if far agents cached what it wrote, it ran into its timeout, and its session's unlock waited behind it.

**Cause.** The scout fitted between two writes, so the group needed no [cordon](listing-block-fails-with-limit.md). It was overtaken afterwards, as it waited for its turn or at the write gate. The applying thread said `retry`, and the next copy started from nothing.

**Fix.** `LargeWrites` remembers a request that got that `retry`, and its next copy goes straight to a cordon. That alone is not sure, since writes that were under way could still overtake it.
So a cordon's scout now sets out only when those have left `LargeWrites` and the gate, and have applied. A group that awaits a cordon of its own doesn't count as under way, or two would wait for each other.
A request meets the cordon when it becomes the first of its session, since it may be behind such a group.

**Tests.** `HiddenWork.GroupsThatAreOvertakenWhileTheyAwaitTheirTurnsComeThrough` and `AndAGroupThatIsOvertakenWhileItAwaitsARecall` failed before. `SoDoManyGroupsBesideLargeWritesInTheirRange` guards against a deadlock or a starved writer, and passed before too.

**Cost.** Such a block takes two tries, and in the first every applying thread reads up to 16 MiB. Writers in a cordon also wait for the writes that were under way, and for the group's recall. To shorten that, the group takes the second place in the line of turns.

**Rejected.** Weighing again at the group's turn leaves the gate open to the same fault. Keeping a cordon up between tries would let a dead client hold up writers.
