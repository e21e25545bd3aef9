# The operators' record left out a right to write

**Found by** a tester of rights.

**How it showed.** After `larch rights` with twenty `--read` options and one `--write`, the record's line ended among the rights to read, with no mark.

**Cause.** Every line was cut at 300 bytes.

**Fix.** An order's line may have 9 KiB, which is more than the longest rights. Any line that is cut ends in `...`.

**Tests.** `test_the_record_has_the_whole_of_a_long_order`.
