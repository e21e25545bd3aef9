# Renewing a certificate whose file was elsewhere gave it every right

**Found by** the tester of the manual's warnings.

**How it showed.** `agent-reports.pem` was moved to its machine. `larch init --renew --agent reports` then made one with no limit, and exited 0.

**Cause.** The rights came from the old file, and a missing file stood for no limit.

**Fix.** `larch init` keeps a name's limits in `NAME.rights`, and uses those whenever it makes that name again. It refuses to renew a name whose rights it doesn't know, before it writes anything. It prints each certificate's rights and life. The same code renewed an installed `agent.pem` under its file's name, so that it escaped `larch rights` and `larch revoke`. It now keeps the name inside.

**Tests.** `test_a_certificate_keeps_its_limits_though_its_file_was_moved` and `test_an_installed_certificate_is_renewed_under_its_own_name`.

**Cost.** Renewing a moved certificate that has no limit takes `--everything`.
