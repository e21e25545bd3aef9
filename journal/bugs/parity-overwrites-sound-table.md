# Another table's parity overwrote a sound table

**How it showed.** A table lay beside the parity of another with the same number. That can follow if a folder of 0.7.0 is put back over an upgraded one, since 0.7.0 ignores parity files.
At the next start its end disagreed with the parity, and a small table's parity is a whole copy. So the table was "mended" into the other one, and the store was lost.

**Cause.** Only the scrub gave the MANIFEST's checksum. A read took the parity's own word.

**Fix.** Every mend looks the table up in the MANIFEST on disk, which needs none of RocksDB's locks.

**Test.** `Damage.IsNeverDoneByTheParityOfAnotherTableWithTheSameNumber`.
