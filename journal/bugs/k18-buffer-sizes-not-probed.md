# The library relies on GT.M's buffer sizes

**Found by** the developers of the library, who recorded it as a known weakness. It has never shown as a failure.

**The worry.** `take_lock_list` reads and wipes up to a whole frame, 32,787 bytes, of the engine's buffer. `deliver_excess` writes about a kilobyte beyond that.
`gtm-env` probes neither size, so an engine with smaller buffers would have its memory overwritten.

**Why no promise is broken.** The sizes come mostly from Larch's own answer. The engine makes its frame the record size that the server names, plus 20 bytes. It reserves a whole frame
before it sends a list of locks, and a frame plus 32,769 bytes before a `$QUERY`. We read that in `gvcmy_open`, `gvcmz_doop` and the senders of locks and of unlocks.
The lines that set or reserve those sizes are the same in GT.M V6.3-014, V7.0-000, V7.0-005, V7.1-000, V7.1-011 and V7.2-002. On V7.0-005, the only engine that the manual names for the library, these tests use both sizes:

- `test_a_list_of_256_names_is_never_taken_for_its_first_few`
- `test_a_query_reaches_the_longest_value_under_a_long_key`

**What stands.** No other version has been run, and `gtm-env` accepts any that passes its probe. We have no engine with other sizes, so no test can fail for this reason.

**Options.** Refusing other versions would stop sites where the library works, and on the port would take away its guards. A probe could check the frame, by where the engine splits
a long list. The room beyond the frame shows only in the bounds of the string pool, which the probe would have to find first. Neither was built.
