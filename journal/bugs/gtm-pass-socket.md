# `WRITE /PASS($ZJOB)` failed

**Found by** the tester of a site's upgrade, FileMan and certificates. It raised `PEERPIDMISMATCH`.

**Cause.** GT.M compares the argument with the peer's true process id.

**Fix.** One of [the hooks](nested-lock-drops-names.md) translates it, for `/ACCEPT` too. I first took it to be the first argument of both, and the test showed that it is the second of `/ACCEPT`.

**Test.** `test_a_socket_is_passed_to_a_job_by_its_number`.
