# M, OMI and the shell used up a dead holder's warning, and showed none

**Found by** the tester of the clients and connectors.

**How it showed.** Each locked and unlocked a dead editor's chart. The next Python holder was not warned.

**Cause.** A warning counted as heard once the connector had taken the grant.

**Fix.** Those sessions, and every command's, are opened with `shows_warnings` false. Such a session restores each warning right behind its grant.

**Tests.** `test_m_omi_the_shell_and_a_load_use_up_no_warning`.

**Cost.** A run can't take a name that has a warning. So M awaits each lock of it until a Python, C or C++ program has held it, which at a site with only M is never. Letting a run pass a warning would end that cost, and needs a new rule in the state machine.
