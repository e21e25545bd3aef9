# The tarball gave `/usr/local` to whoever built it

**Found by** the check of the code against outside docs and sources.

**How it showed.** An ordinary user built the tarball, and root unpacked it by the manual. That user could then rewrite the program and its units, and add commands to root's path.

**Cause.** CPack records the builder as each entry's owner, and root's `tar` restores owners, even of folders that exist.

**Fix.** `packaging/give_to_root.cmake` packs the staged tree again as root's. `--no-same-owner` in the manual would have left the trap for anybody who typed the usual command.
The builder's umask leaked in the same way, into the `.deb`'s folders too, so modes are now fixed as well.

**Test.** `test_a_package_runs_the_clinic`, in `tests/process/operations/test_packages.py`, packs with another group and a umask of 0. It failed for both packages.

**Cost.** None. A machine that was installed from such a tarball needs its owners put right, and the changelog says how.
