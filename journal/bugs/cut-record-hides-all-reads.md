# Damage at the end of the record of access hid all of it

**Found by** a tester of the operator's tools.

**How it showed.** With 400 bytes cut off its last file, no row could be listed, and `restore --check` called the folder intact.

**Cause.** The reader began with the newest link, and the check never opened the record.

**Fix.** If the end can't be read, the reader lists what lies before the damage, and then fails with the time that it reached. `restore --check` reads the record too.

**Test.** `WhatLiesBeforeADamagedEndIsStillListed`, in `tests/unit/recovery/access_record_test.cpp`, and `test_a_changed_record_is_refused`, in `tests/process/gateways/test_access.py`.
