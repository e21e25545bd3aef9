# Each user could choose code that the others loaded

**Found by** the developers of `gtm-env`.

**How it showed.** The manual gave its folder mode 775, and said so. A user could replace the library, the table of call-outs or the probe's memo there, or add a routine.

**Cause.** `gtm-env` used whatever file had the right name, and put the whole folder in `gtmroutines`.

**Fix.** A login uses only files and subfolders of its own user, of the folder's owner or of root. Where another's file has the name, it keeps its own in a subfolder. A folder that others can write is never in `gtmroutines`. It gets the sticky bit at the first login that may set that.

**Tests.** `test_no_user_chooses_code_that_another_loads`.

**Cost.** Until root has run a release's `gtm-env`, each user probes the engine once and keeps a copy of the library.

**Weighed.** Refusing a folder without the sticky bit would stop every login at an upgrade. So until its owner has set that bit or run `gtm-env`, a user can still swap files after another's login.
