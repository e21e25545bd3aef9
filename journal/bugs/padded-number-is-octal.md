# A number with leading zeros was read as octal

**Found by** the tester of the operator's tools.

**How it showed.** Larch pads the numbers in positions and in the names of backups. `restore --backup 000010` formed a cluster from backup 8, and `recover --at-entry 0000000000075` gave entry 61, with exit 0.

**Cause.** CLI11 converts integers with base 0.

**Fix.** `main.cpp` strips the zeros from every integer option and argument of every subcommand, before any check. It knows them by the type's name in the help, so an integer option with a new type name must be added there.

**Tests.** `test_a_padded_number_is_decimal`.

**Cost.** None.
