# `revoke` said "revoked" while the key still wrote

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** `larch revoke ./agent-app1` exited 0 and deleted the file, and the key went on working. `larch revoke ca` deleted `ca.pem`.

**Cause.** The tool took a file's name for the certificate's. It asked only whether `NAME.pem` existed, and never read the name inside. The servers revoke by the name inside.

**Fix.** `admin::check_named` wants a name that `larch init` could have given, and that the folder's `NAME.pem` really holds. `--unlisted` waives only the second.
A name that ends in `.pem` is refused even then, since the old message led from `agent-app1.pem` straight to `--unlisted` and a false success.
On the way I saw that `--unlisted` left no mark, so `larch init` would give the dead name out again. It now leaves one beside `ca.key`.

**Tests.** `test_revoke_goes_by_the_name_in_a_certificate_and_not_by_its_file` and `test_a_name_that_was_revoked_unlisted_is_not_given_out_again`, in `tests/process/operations/test_certificates.py`.

**Cost.** None.

**What failed.** My first version threw on a file that it couldn't parse. A damaged copy would then have kept a lost key from being revoked, so it now counts as absent.
