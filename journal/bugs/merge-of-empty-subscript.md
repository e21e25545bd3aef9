# A `MERGE` from an empty subscript was an error

**Cause.** GT.M checks for an empty subscript only in some places, and lets the rest find nothing. Larch checked every key.

**Fix.** The library answers any read or kill through an empty subscript itself, and starts a `$QUERY` from there. A set is still refused.

**Test.** `test_a_reference_through_an_empty_subscript_finds_nothing`.
