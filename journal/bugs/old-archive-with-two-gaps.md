# An archive of 0.6.0 with two gaps counted as damaged

**Found by** the third tester of the operator's tools.

**How it showed.** `restore --check` and `history` exited 1.

**Cause.** A head in format 1 tells only of its last gap.

**Fix.** A file was left short of 64 MiB only at a gap, so such files tell of the earlier ones.

**Test.** `Histories.ItsEarlierGapsAreToldByFilesThatEndShort`.

**Cost.** An earlier gap right after a full file still counts as damage, since a lost file would look the same. And a file that is lost between two gaps is reported as part of one, as the tester of this fix showed. Format 1 keeps nothing that could tell those apart.
