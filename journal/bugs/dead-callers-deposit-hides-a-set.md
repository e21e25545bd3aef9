# An unanswered set applies at the promoted site over an acknowledged one, and no list says so

**Found by** the tester of [the marks for reordered writes](reordered-writes-are-lost-unmarked.md).

**How it showed.** In 3 + 2, two sessions set one node as the link broke. One set reached only the second site's keeper, and its agent died. The other was acknowledged and read back. After a promotion the node had the first one's value, and there was no list. 0.8.0 lists the acknowledged set, as it lists every survivor.

**Cause.** That of [a call that was told `expired`](expired-call-survives-unmarked.md): a list knows only the old history's writers. The acknowledged set is in the new history, so it is rightly not listed as lost, but it should be marked.

**Fix.** [An epoch now begins at a committed entry](../committed-epochs.md), and replays no deposit.
