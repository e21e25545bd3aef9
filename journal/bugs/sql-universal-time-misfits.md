# No value of FileMan's type UNIVERSAL TIME could be read

**Found by** a tester of SQL.

**How it showed.** Each was a misfit, since it has three digits for its zone.

**Cause.** The import ignored the numbers of FileMan 22.2's newer types.

**Fix.** That type is a `timestamptz`, a BOOLEAN has its codes, a YEAR stays a date, and the rest are text. The forms of the first two are the tester's. That of a YEAR is from memory, since no real dictionary was at hand.

**Tests.** `test_places_count_as_the_site_does_and_newer_types_are_known`.

**Cost.** Tables must be imported again.
