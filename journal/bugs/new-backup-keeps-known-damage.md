# A new backup kept a file that was known to be damaged

**How it showed.** `larch restore --check` named a damaged file. The operator took a new backup, which succeeded, and was as damaged, since that file's turn had not come.

**Fix.** A check that finds damage leaves a mark, and the next backup reads everything. A file that is newer than every backup that names it is read too.

**Test.** `test_backups_take_turns_to_read_their_old_files_unless_damage_shows`.

**Cost.** Rot that nobody had seen still waited for its turn. So the turns, this mark and its test [were later taken out](../copying-files.md).
