# One bad bit made the follower store half a transaction

**Found by** the tester of the fixes to moving in.

**How it showed.** A set's type was changed to that of padding, and `--to-end` exited 0 without it.

**Cause.** Filler is passed by its type alone.

**Fix.** Filler that has an update's layout, and its checksum under an update's type, is damage.

**Tests.** `test_an_update_whose_type_has_decayed_to_that_of_padding_is_damage`.

**Cost.** None.
