# A read of `^%YGS` crashed the process

**Found by** the tester of the second fixes to M. With `--no-local`, so did any `^%Y` global.

**First cause.** GT.M finds a region's statistics through its shared memory, and a remote region has none. `gtm-env` now gives Larch's region `-nostats`.
`test_the_engines_own_globals_are_empty_where_larch_is_the_only_region` shows it.

**Second cause.** GDE maps a part of `^%YGS` to every region. So with two regions it spans a remote one, and GT.M crashed as it treated that part as a file.
A global that a user maps across such regions raises `REMOTEDBNOSPGBL`, but GDE doesn't mark the regions for this one.

**Fix.** As the engine reads a global directory, the library maps each remote region's part to a local region's statistics, where it is empty. With no local region, it renames the parts, so that `^%YGS` doesn't span.
The file stays as GDE wrote it, and a user's own directory is mended too. It costs one comparison for each block that is read from a local file.

**Options that lost.** `-nostats` on the local region doesn't help. Refusing the name would need a hook on every global reference, would miss `ZWRITE`, and would take away the local regions' statistics.

**Tests.** `test_the_engines_statistics_are_empty_beside_a_local_region`, and the three that follow it.
