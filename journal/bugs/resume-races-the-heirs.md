# Two sites served if the heirs elected while `site resume` waited for its `yes`

**Found by** the third reader of [the proof for calling off](failed-promotion-fences-later.md).

**How it showed.** In 2 + 2 and an arbiter, only the operator reached both sites. `promote` was killed after its orders,
and the heirs elected at the prompt. The old site was unfenced, and both acknowledged writes, though no word was false.

**Cause.** The proof had the heirs refuse first. But only heirs without a vote came first, and one whose promotion had
finished didn't refuse at all.

**Fix.** The command has two rounds. First every fenced server withdraws: it keeps its fence, drops any order to take
over, and takes no other for that promotion. It refuses unless it still has the fence that was surveyed, and knows of no
vote. Only then is anybody unfenced.

**Why it is safe.** An election needs every heir's vote, cast while it holds the order. One that withdraws has cast none,
and holds none again. So if any heir answers, either the first round fails and nobody is unfenced, or nobody is elected,
whatever the delays. If none answers, it rests on the operator's word that they are off. A server also refuses if it has
been fenced again since the survey. A `promote` that runs meanwhile has [rules of its own](promote-races-resume.md).

**Tests.** `CallingOff.*`, which give the tool's own orders to the servers' own code.

**Cost.** One more call to each fenced server. If the heirs vote just as it runs, neither site may serve until `promote`
is run again.
