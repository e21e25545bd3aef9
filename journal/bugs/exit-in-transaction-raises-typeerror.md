# `sys.exit` in `transact` became a `TypeError`, and left a lock held

**Found by** the tester of the later fixes.

**How it showed.** A function bound argparse's result to its `*args`, took a lock, and called `sys.exit`.

**Cause.** [The search for a signal's handler](exit-escapes-from-torn-reads.md) unpacked each frame's `*args`, and raised before the block was undone.

**Fix.** It unpacks only a plain tuple, and looks only at each argument's real type, so it runs no code of an iterator or proxy.

**Tests.** `test_an_exit_comes_out_whatever_the_arguments_have_become`.

**Cost.** None.
