# A disk mounted at `/var/lib/larch` stayed root's

**Found by** the second tester of the operator's tools.

**How it showed.** The manual asks for an encrypted disk there. With one mounted before the package was installed, `larch init --id` failed with "Permission denied".

**Cause.** The package set a folder's owner only when it made the folder.

**Fix.** It also takes over a folder that is still root's. One that the site gave to another user or group is left alone, since the script runs at every upgrade.

**Test.** `test_preparing_a_machine_gives_larch_a_disk_that_is_mounted_already`, in `tests/process/operations/test_packages.py`. It uses stand-ins for the commands that would change the machine.

**Cost.** None.
