# `larch load --to` deleted a file named `.parity`

**Found by** the tester who read the dependencies' manuals.

**How it showed.** That file vanished from the current folder.

**Cause.** A checksum generator removes its table's old parity, and one was made with no table, only for its name.

**Fix.** It removes parity only beside a table.

**Tests.** `test_a_load_leaves_the_current_folder_alone`.

**Cost.** None.
