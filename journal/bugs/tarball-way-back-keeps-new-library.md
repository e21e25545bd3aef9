# Going back to the old tarball kept the new C library

**Found by** the third tester of the operator's tools.

**How it showed.** C programs were refused for their wire format.

**Cause.** Each release's library had a file name of its own, tar deletes nothing, and `ldconfig` takes the highest.

**Fix.** The file keeps one name, so each tarball overwrites it.

**Test.** `test_the_c_library_has_the_file_name_of_the_last_release`.

**Cost.** None.
