# After an end of file on a pipe, the sign-off raised `INVALID`

**Found by** the tester of [the rule of output](../writes-follow-output.md), which caused it.

**How it showed.** A program talked through two pipes. Its client left during a commit. It read the end of file, and its next `SET` failed.

**Cause.** Only the file that had failed could end the debt of a lost flush, and the input was another pipe.

**Fix.** Any `READ` ends it.

**Tests.** The case `read x:0` of `test_but_none_does_after_an_error_or_an_input`.
