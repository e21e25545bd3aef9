# Empty folders counted as proof that their site was never promoted

**Found by** the tester of the sites' fixes.

**How it showed.** A listed write came back, though silent servers knew better.

**Cause.** My first fix dropped the doubt unless that very site was silent.

**Fix.** The doubt stands while any store is silent.

**Tests.** `LastCopy.EmptyFoldersDoNotShow*`.

**Cost.** `--not-promoted`, in that case too.
