# Any user could read `scratch.dat`

**Found by** the tester of a site's upgrade, FileMan and certificates. It had mode 0666, whatever the umask.

**Cause.** MUPIP makes it so. The files in `private` are the same.

**Fix.** The file is made in a private workplace, and gets the folder's group, and access for those who may write to the folder. So does `private`. An older one is mended at its owner's next login.

**Test.** `test_the_files_are_for_all_who_may_write_to_the_folder_and_no_others`.

**Cost.** A user who runs M but can't write to the folder loses the local globals, until the folder has that user's group and mode 775.
