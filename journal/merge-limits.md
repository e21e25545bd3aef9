# Knowing that a huge merge fits without reading it

**Problem.** A merge into a longer reference lengthens every key. If one would pass 1,019 bytes or 31 subscripts, the
merge must fail whole. But a merge of 10 million nodes is to be acknowledged within 50 ms, and it can't be undone once
readers have seen it.

**Options.**

1. Always read the source first. That takes seconds: copying ran at 910,000 nodes/s.
2. Keep each global's longest and deepest key. That costs a lookup for each set, and a table that grows with the number
   of globals.
3. As 2, but start every global at 500 bytes and 15 subscripts, and share 4,096 slots by hash. Ordinary keys then cost
   no lookup and no row. Read the source only when the bound can't vouch for the merge.

**Choice.** Option 3; the others were not built. Committing a merge of 10 million nodes took 0.6 ms (`bench/apply`, busy
machine). The bound never falls, so one very long key sends later lengthening merges out of that global, or out of one that
shares its slot, down the slow path for good. They are still right.

**How the slow path answers.** The request could wait like a lock, and take effect at the last checking step. But the
leader recalls cached ranges before it logs a write, and expects the write to apply at that entry. So the request gets
`retry`, the verdict is kept, and the merge takes effect at the entry of the client's next try. Both subtrees are frozen
meanwhile. With only the source frozen, a merge of A into B and one of B into A would each pass its check and then block
the other.
