# JSON listings replaced bytes of accented text

**Found by** the tester of the operator's tools.

**How it showed.** `history --json` gave `Müller` and `Möller` in Latin-1 alike, with U+FFFD, and broke `Łukasz` in UTF-8. `locks --json` did so to names.

**Cause.** The text was in M mode, whose raw bytes JSON can't hold.

**Fix.** Both give UTF-8 as it is, and `$ZCH` for any other byte above 127. The feed's form was tried first, but it also turned `$C(27)` into `$ZCH(27)`, for no gain. The plain listings are unchanged.

**Tests.** `test_json_listings_keep_every_byte_of_a_reference_or_value`.

**Cost.** None.

**Limits.** The names of a session's machine, user and program are not M text, and still get U+FFFD if they are not UTF-8.
