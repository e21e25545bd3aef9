# `gtm-env` failed in a folder with a long path

**Found by** the fault rig. A regression from the longer name that tells whose a directory is.

**How it showed.** In a folder of about 80 characters, GDE said that the database's name was no valid file specification.

**Cause.** GDE takes a remote name for a relative one, and puts its working folder before it. The two passed 255 bytes.

**Fix.** GDE runs in `/`. The first try missed that the probe named its directory by a relative path.

**Test.** Each test of the rig that has M programs, such as `test_the_calls_of_one_gateway_are_enough_to_catch_a_bug`.

**Cost.** None.
