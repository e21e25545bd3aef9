# `revoke admin` deleted the revoking operator's own key

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** A second operator keeps their certificate as `certs/admin.pem`, as the manual says. When they revoked the first operator's, `admin`, that file was deleted, and both were locked out.

**Cause.** As in [the false success](revoke-false-success.md): a file's name was taken for the certificate's.

**Fix.** Only a file that holds the revoked name is deleted. If `NAME.pem` holds another, the tool says so and leaves it.

**Test.** `test_revoke_goes_by_the_name_in_a_certificate_and_not_by_its_file`, in `tests/process/operations/test_certificates.py`.

**Cost.** None.

**Wrong guess.** I first meant to demand `--unlisted` here, as the folder has no certificate named `admin`. But every cluster has `admin` and `agent`, so neither can be a typing slip, and the runbook's step should work as written.
