# M, OMI and the shell used up a dead holder's warning, and showed none

**Found by** the tester of the clients and connectors.

**How it showed.** Each locked and unlocked a dead editor's chart. The next Python holder was not warned.

**Cause.** A warning counted as heard once the connector had taken the grant.

**Fix.** Those sessions, and every command's, are opened with `shows_warnings` false. Such a session restores each warning right behind its grant.

**Tests.** `test_m_omi_the_shell_and_a_load_use_up_no_warning`.

**Cost.** At first, [no run could take a name that had a warning](warning-stops-runs-for-ever.md).
