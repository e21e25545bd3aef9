# `revoke` failed after it had revoked

**Found by** a tester, as a lead, and reproduced by the fixer of consensus.

**How it showed.** In a folder of certificates that it couldn't write, it exited 1 and didn't say that the certificate was revoked.

**Cause.** The error from the local mark ended the command.

**Fix.** It warns, and goes on. To check the folder first would keep a lost key from being revoked.

**Test.** `test_a_revocation_succeeds_though_the_folder_cannot_show_it`.

**Cost.** Until the command is repeated, `larch init` may give the name out again. The cluster refuses that certificate.
