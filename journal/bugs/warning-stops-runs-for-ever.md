# After a holder died, M awaited each lock of that name for ever

**Found by** the fixer of [unheard warnings](deaf-client-eats-warning.md), as that fix's cost.

**How it showed.** At a site with only M, no run could take such a name again.

**Cause.** A commit was refused if a lock would warn, and M never clears a warning.

**Fix.** M's runs set `Commit::leaves_warnings`, of format 7. They then take the name, and its warning stays. A run's claim no longer counts such a name as taken.

**Tests.** `test_m_omi_the_shell_and_a_load_use_up_no_warning` also demands that no run is refused.

**Cost.** None. It begins when the upgrade is confirmed.
