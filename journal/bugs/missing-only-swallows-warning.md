# `load --missing-only` used up the warnings of a whole global

**Found by** the tester of the operator's tools.

**How it showed.** After a load of two charts, a third one's next holder was not warned of its dead editor.

**Cause.** The load locks the nodes' common ancestor, and never looked at the grant.

**Fix.** [Commands leave warnings](deaf-client-eats-warning.md).

**Tests.** `test_m_omi_the_shell_and_a_load_use_up_no_warning`.

**Cost.** One more request after a warned grant.
