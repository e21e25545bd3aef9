# `larch extract` silently wrote a file of which GT.M loads only the start

**Found by** the tester of the manual's cautions.

**How it showed.** After one binary value of 500 KB, `mupip load` exited 0 with none of 100 patients.

**Cause.** GT.M stops at a line of over 1 MiB, and Larch wrote such lines without a word.

**Fix.** `extract`, `extract --from` and `recover` name each such node on standard error. They still exit 0: the file is
what `mupip extract` writes, and `larch load` reads it whole.

**Tests.** `test_mupip_loads_an_extract_of_a_backup_unless_larch_has_named_a_line_too_long`.

**Cost.** None.
