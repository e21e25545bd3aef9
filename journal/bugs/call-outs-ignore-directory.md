# Call-outs ignored the global directory

**Found by** the tester of GT.M and OMI. With `$ZGBLDIR` on a training file, a group killed Larch's `^PAT(7)`.

**Cause.** They knew only the `--local` list.

**Fix.** Before each call, one of [the hooks](nested-lock-drops-names.md) asks the engine for the global's region and file, as `$VIEW` does. It is done there, and not in the call-out, because the engine's errors jump past C++ destructors.

**Test.** `test_call_outs_follow_the_global_directory`.

`$VIEW` can't name the region of locks without a caret, so `share` takes those in Larch whatever the directory.
