# In UTF-8 mode, an extract was not what MUPIP writes

**Found by** a tester of moving in.

**How it showed.** For a line break MUPIP wrote `$C(13,10)`, and Larch `$ZCH(13,10)`. The data was the same, but a site that checked its move with `cmp` saw differences.

**Cause.** Extracts shared their spelling with `changes --as-m` and with rights, which must mean the same bytes in either mode.

**Fix.** They have a dialect of their own. It writes `$C` with the code point for controls, format characters and private ones, and `$ZCH` only for noncharacters and for bytes that aren't UTF-8.

**Tests.** `test_in_utf8_mode_our_extract_is_gtms_too` compares every assigned code point with MUPIP's extract.

**What is left.** MUPIP also escapes each code point that its ICU doesn't know, which differs from site to site. Larch writes those as they are, and both load alike. `test_so_is_one_of_a_code_point_that_unicode_has_not_assigned` is an expected failure.
