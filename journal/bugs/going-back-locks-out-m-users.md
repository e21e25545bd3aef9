# After going back a release, no user's `gtm-env` worked

**Found by** the tester of [a fix](users-choose-each-others-code.md), which caused it.

**How it showed.** Root ran the new `gtm-env` in a folder of mode 775. The older one then failed for every user, with `cannot rename`.

**Cause.** In a build tree, both releases' memos had one name. Root's replaced the old ones, in a folder that was now sticky. Packages give each build's a name of its own.

**Fix.** A build tree's names have the release in them too.

**Tests.** `test_a_login_leaves_another_releases_memos_alone`.
