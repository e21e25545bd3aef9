# A read of `^%YGS` crashed the process

**Found by** the tester of the second fixes to M. With `--no-local`, so did any `^%Y` global.

**Cause.** GT.M finds a region's statistics through its shared memory, and a remote region has none.

**Fix.** `gtm-env` gives Larch's region `-nostats`.

**Test.** `test_the_engines_own_globals_are_empty`.

**Still open** in a user's own directory whose remote region lacks `-nostats`. The library would have to set that flag in the engine's record of the region, which the probe doesn't find. That was not tried.
`test_the_engines_own_globals_are_empty_in_a_users_own_directory` is the expected failure.
