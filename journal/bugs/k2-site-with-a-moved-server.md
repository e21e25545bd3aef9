# A promoted site was passed if one of its servers came from main

**Found by** the third tester of the fixes to sites.

**How it showed.** A site was made of one new server and one moved from main, while the standby was off. Its writes went
on a plain `yes`.

**Cause.** A single unknown server was cleared, and the moved one counted as main's.

**Fix.** A silent server that `larch.toml` puts at a new site, or another than the heirs' log does, needs the word. If
no file names the site, nothing can know of it.

**Tests.** `PassingSilence.NeedsAWordForAServerThatTheFilePutsAtAnotherSite`.

**Cost.** None.
