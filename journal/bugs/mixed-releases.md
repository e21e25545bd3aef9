# Four faults that needed two releases

All were found by following the manual with the made-up next release. Their tests are in `tests/process/upgrade/test_rolling.py`.

**Founders of two releases parted silently.** Each wrote its own newest format into entry 1, and Raft took those for one entry. `status` called all three sound. A new command then applied on some servers only.
The membership now records the format in which it was formed, and that is part of the origin, so such founders ignore each other as those of two backups do.
Forming every cluster in the base format would also serve, but a new cluster would then lack its release's features until its last founder was up.

**A login amid an upgrade mixed two releases.** Six loops logged in while the package was swapped 40 times. With renames, as dpkg does it, each release's `gtm-env` sometimes kept the other's library.
With `tar` over the old files, it copied half a library over the one that running processes' jobs load, and 40 M processes died of a bus error.
It now reads the library once, and only when that is whole and bears its own release as its soname. If the program itself has been replaced meanwhile, it starts again as the new one.
Nothing can start a half-written `larch`, so the manual has the tarball's files renamed too.

**A new command needed no rights.** A read-only agent wrote by it, since rights look only at the parts that they know. The build now stops until the new command's author has looked there.

**The wait between steps passed over replicas.** `status --wait` asks whether a voter may stop, so it passed with a standby that had not come back, and the confirmation was then refused.
That is right for a restart while the standby is away, so the manual's upgrade uses `--all`.

Two more were at first excused in the checks, and [mended later](loosened-checks.md).

## One thing that was no fault

**Workers on one lock waited for over a second.** That is their queue. With 12 of them and a standby, at a load average of 100, a probe waited 0.5 s for that lock while nothing was restarted, and up to 0.85 s while a leader was.
