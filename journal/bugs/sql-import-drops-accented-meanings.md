# An import silently dropped the meanings of a set that weren't UTF-8

**Found by** a tester of the clients.

**How it showed.** On a LATIN1 site, a column showed `MILD` and `2`, and a search for the second meaning found nobody.

**Cause.** The import left out each pair that wasn't text.

**Fix.** It fails, and names the field and the option. With `misfit 'null'` it warns.

**Tests.** `test_a_meaning_that_is_not_text_is_not_silently_dropped`.

**Cost.** Such an import needs its `encoding`.
