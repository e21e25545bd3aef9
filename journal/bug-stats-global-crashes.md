# A read of `^%YGS` crashes the process (partly open)

**Found by** the tester of the second fixes to M. With `--no-local`, so did any `^%Y` global.

**First cause, fixed.** GT.M finds a region's statistics through its shared memory, and a remote region has none. `gtm-env` now gives Larch's region `-nostats`, which a user's own directory needs too.
`test_the_engines_own_globals_are_empty_where_larch_is_the_only_region` shows it.

**Second cause, open.** GDE maps a part of `^%YGS` to every region. So beside a local region it spans a remote one, and GT.M crashes as it treats that part as a file.
`test_the_engines_statistics_are_empty_beside_a_local_region` is the expected failure.

**Tried.** `-nostats` on the local region too, which doesn't help. What is left is to refuse the name in each operation that binds a global, none of which has a hook yet.
