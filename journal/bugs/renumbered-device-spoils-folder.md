# After a reboot, a login cost saved environments their local globals

**Found by** the tester of the M library. `gtm-env`'s output had been saved, and its volume came back with another device number. After the next login, `^TMP` raised `DBFILERR` in programs that started from the saved output.

**Cause.** [The folder's identity](other-directory-same-cluster.md) has that number, so the new directory named a variable that the saved output lacks.

**Fix.** As the engine reads a `larch.gld` that lies in the process's own folder, the library takes that variable out of the local file's name. [The remote file's name](saved-environment-refused-after-reboot.md) needed a fix too.

**What remains.** Without the guards the error stays, until `gtm-env` is run again. By the folder alone, a renumbered volume is the same as a block copy, whose directory must be refused.

**Test.** `test_a_shell_keeps_its_local_globals_when_its_folders_id_changes`, which is an expected failure without the guards.

**Cost.** None.
