# A load with limited rights still undid followed updates

**Found by** the tester of the fixes to moving in.

**How it showed.** Through an agent that may write only `^PAT`, the load exited 0 and put an old value back.

**Cause.** The guard took `denied` for leave to load.

**Fix.** Any agent may get that one node. One that can't lock it looks again after its load, and fails if a move has
begun.

**Tests.** `test_a_load_with_limited_rights_is_refused_during_a_move`.

**Cost.** Any agent can read the names of the site's database files. Through 0.8.0's agents or servers, such a load is
unchecked.
