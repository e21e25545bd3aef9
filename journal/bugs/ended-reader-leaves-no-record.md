# A program that ended without a close left no record of its reads

**Found by** testers of the record of access, in five ways.

**How it showed.** No row came of a kill, a return from `main`, `larch extract | head`, a halt while the agent was down, or an OMI program's reads just before its agent's restart.

**Cause.** Notes waited in the process until its next ping or its close.

**Fix.** Each note is first written to [a will](../wills.md), which the agent carries out.

**Test.** `test_a_program_that_ends_without_a_close_is_listed` and the next two, in `tests/process/gateways/test_access.py`.
