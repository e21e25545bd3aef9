# An import silently cut long UTF-8 text

**Found by** a tester of SQL.

**How it showed.** A field at `E1,245` held 165 characters, mostly Cyrillic. SQL gave 123.

**Cause.** FileMan's places count characters in UTF-8 mode, and `extract` counted bytes.

**Fix.** An import's tables have `counts 'characters'`. Other tables count bytes as before, since the manual said so.

**Tests.** `test_places_count_as_the_site_does_and_newer_types_are_known`.

**Cost.** Tables must be imported again.
