# `gtm-check` passed a site whose database it had not found

**Found by** a tester of other sites' set-ups.

**How it showed.** With the file named `$gtmdir/$gtmver/g/site.dat`, as GT.M's own profile has it, a site with a trigger got exit 0.

**Cause.** Only a leading variable was replaced, and a file that couldn't be read was only mentioned.

**Fix.** One function translates names as the engine does, with every variable and the usual extension. A database that can't be read gives exit 1.

**Tests.** `test_the_check_finds_a_database_as_the_engine_does`.

**What a new tester broke.** It still exited 0 if the global directory itself was missing. That now counts as unread.
