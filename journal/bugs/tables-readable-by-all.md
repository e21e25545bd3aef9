# Any local user could read the tables

**Found by** the tester who read the code against outside docs and sources.

**How it showed.** In a data folder that was a mount point, `nobody` found a patient's value in a table.

**Cause.** RocksDB made the first store's folder, with mode 755. Only the data folder's own mode hid it, and Larch sets that only if it makes the folder.

**Fix.** Larch makes the store's folder, for its owner alone, and a start closes those that earlier releases left open. The data folder's mode is the operator's, and stays.
Rebuilt and restored stores, checkpoints, backups and archives were private already.

**Test.** `InAFolderThatIsOpenToAllNothingIs`.

**Cost.** None.
