# One note hid all of another session's reads

**Found by** a tester of the record of access.

**How it showed.** A client with almost no rights sent an empty note with another session's id and a high number. None of that session's reads was listed.

**Cause.** The reader took every visit whose number was not above its session's highest for a repeat.

**Fix.** Only a visit with the same contents is a repeat. That also brings back what was hidden in an old record. A note can still name anybody, as a session can.

**Test.** `NoNoteHidesAnotherOfItsSessionAndNumber`, in `tests/unit/recovery/access_record_test.cpp`.
