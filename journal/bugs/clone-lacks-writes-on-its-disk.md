# A clone showed a chart without its last acknowledged write

**Found by** a tester, from the known issues.

**How it showed.** An allergy was changed just before a power cut. Clones of all three folders showed the old one, though their logs had the new.

**Cause.** A clone stopped at the last commit that its server had stored, and a commit is stored only with the next entry.

**Fix.** It replays the whole log and the deposits, and names what those changed as unconfirmed. One folder can't tell which of
them committed, and for a reader an attempted save is safer than a missing one.

**Test.** `test_what_the_server_did_not_know_to_be_committed_is_there_and_is_counted`.
