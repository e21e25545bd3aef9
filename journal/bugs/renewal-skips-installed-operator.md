# `init --renew` skipped a certificate that was installed under a revoked name

**Found by** a tester of the operator's tools.

**How it showed.** `admin-alice` was installed as `admin.pem`, and `admin` was revoked. A renewal exited 0, and left it to expire.

**Cause.** The file's name was checked for a revocation before the name in it was read.

**Fix.** That check is gone. A later one already goes by the name in the file, or the file's if there is none.

**Tests.** `test_renewal_goes_by_the_name_in_a_certificate_too`.
