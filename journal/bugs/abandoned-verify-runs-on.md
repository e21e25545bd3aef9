# Interrupted verifies ran on, and took the listings and rebuilds away

**Found by** the tester of the operator's tools.

**How it showed.** `larch verify` was ended with Ctrl-C three times, on a store that takes minutes to read. `larch locks`, `sessions` and `history --admin` then had no answer from any server.
Each try stayed queued, and after 64 the leader also refused its files to a follower that had lost its disk. At 2 TB that would last eight hours.

**Cause.** Nothing ever stopped a digest, and digests shared three threads with the listings.

**Fix.** Digests have their own threads. Each has a stop token, which is requested when its connection closes, and is looked at for each node and before each table. That also lets go of its view, and so of killed data.

**Test.** `test_listings_pass_running_verifies_and_an_interrupted_one_ends`.

**Cost.** Three more idle threads in a server, and one atomic load for each node of a digest.
