# Without times of birth, a new folder could pass for a deleted one

**Found by** a reading of [the fix for other clusters' directories](other-directory-same-cluster.md).

**How it showed.** On ext4 with small inodes, a folder that was made after another had been deleted got its identity. A program with the old folder's environment then killed its own cluster's global through the new folder's directory, which was for another agent.

**Cause.** `statx` was asked for the time of birth, and its mask was not checked. Linux gave zeros here, though it promises nothing.

**Fix.** Where the mask lacks that time, a random number in `larch.id` stands in. A copy has the same number, but another inode or device. Other file systems get no such file.

**Test.** `test_without_times_of_birth_a_folder_differs_from_the_last_one_with_its_inode`, on ramfs, and `FolderId.*`.

**Cost.** There, deleting `larch.id` is like making the folder anew.
