# A `KILL` through a test directory that 0.6.0 had made killed production's global

**Found by** the tester of the M library, by reading. It then repeated with a directory from 0.6.0's own `gtm-env`, for `^PAT` and for the local `^TMP`.

**Cause.** 0.6.0 wrote `0:/larch.dat` and `$larch_scratch` for every agent. [The marks](other-directory-same-cluster.md) are only in newer directories, and `/larch.dat` is also what the manual gives for a site's own.

**Fix.** The library sees the engine read each directory. If the file is called `larch.gld`, after links, and lies outside the process's own folder, those two names are changed in the engine's copy to ones that are refused.

**Options that lost.** To refuse `/larch.dat` everywhere would break every site's own directory. To look for `gtm-env`'s other files beside it would miss `--gnp --no-local`, which left none.

**Test.** `test_a_directory_from_an_older_release_is_refused`, and `test_a_sites_own_directory_still_means_the_processs_agent`.

**What remains.** A copy under another name is a site's own directory, in every byte. Without the guards [the port can't tell either](../no-gnp-port.md).

A `larch.gld` that was replaced between the engine's open and its read slipped through at first, since `/proc` then adds " (deleted)" to its name. `test_an_older_directory_is_refused_though_it_is_deleted_once_open` covers that.

**Cost.** A site's own directory that is called `larch.gld` must be renamed, and the error says so. Reading a directory takes a few more system calls.
