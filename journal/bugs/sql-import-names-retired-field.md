# An import gave a live field's name to the retired one

**Found by** a tester of the clients.

**How it showed.** `SELECT allergy` gave the old data of `*ALLERGY`. The live field was `allergy_5`.

**Cause.** Names dropped the star, and went to the lowest number.

**Fix.** A retired file, multiple or field gets its number if a live one has its name.

**Tests.** `test_a_retired_file_or_field_leaves_its_name_to_a_live_one`.

**Cost.** Those names change at the next import.
