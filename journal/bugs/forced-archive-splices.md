# The archive carried on across a forced election

**Found by** the tester of the operator's tools.

**How it showed.** `force-verified` lost writes and used their term again. The archive went on, and a restore had the lost write but none of the later ones.

The cause, fix and tests are those of [the spliced archive](spliced-archive.md). The fix doesn't depend on which term a forced election takes.
