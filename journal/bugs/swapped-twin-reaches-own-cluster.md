# Twin folders that swap device numbers are taken for each other

**Found by** the tester of the M fixes.

**How it showed.** A test volume was a block copy of production's, and they swapped device numbers. After `gtm-env` ran on test's folder, a program with production's saved environment killed production's global through test's directory, with no error.

**Cause.** `is_own_database` accepts the folder's mark wherever the file lies.

**Fix.** [The directory names its cluster](../cluster-id.md).

**Test.** `test_a_copy_of_the_folder_that_serves_another_cluster_is_refused_even_in_its_place`.
