# In a LATIN1 table, an option with an accent found nothing

**Found by** a tester of SQL.

**How it showed.** A delimiter, a node and a constant subscript silently gave whole values, nulls and an empty table.

**Cause.** Those options, and an import's names of files, met stored bytes in the database's encoding.

**Fix.** All text from SQL goes through `stored_form_of`. An option with a character that the encoding lacks is refused.

**Tests.** `test_options_meet_stored_bytes_in_their_encoding`, and `test_a_file_is_found_by_a_name_in_its_encoding`.

**Cost.** None.
