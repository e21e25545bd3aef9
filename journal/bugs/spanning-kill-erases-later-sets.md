# A kill of a global that spans regions erased later sets

**Found by** the tester of moving in and disks.

**How it showed.** The site killed a global while one region had none of it, and filled it again. `--to-end` exited 0
without that region's new nodes.

**Cause.** A journal's kill is of that file's nodes, and only regions that lost something record it. The follower killed
the whole subtree, and nothing orders two regions' updates.

**Fix.** A kill is followed, in its batch, by the sets that other regions have made in that subtree since at least a
second before it, and still have. Each region's last 5 to 10 s of sets are in memory. After a restart, or for a kill
that comes later, they are read again from the journals.

**Tests.** `test_a_kill_spares_what_another_region_set_after_it`, and the test after it.

**Cost.** Memory for 10 s of sets, at a site with several regions. A site's clock that is set back between the kill and
the sets can still hide their order, which only `compare` shows.

**Not chosen.** Reading the global directory would need another argument and another of GT.M's formats, and Larch has no
kill of a range.
