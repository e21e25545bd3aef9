# A running server took another cluster's authority as a renewal

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** The renewal loop was run from a training cluster's folder. Production's servers then refused their own operator and agents, and let training's agents read the charts.

**Cause.** `Tls::load` checked the new files against each other, and never against those in use. So another server's certificate, or an agent's, passed too.

**Fix.** A renewal must have the same authority, by key and by cluster id, and the same role. A server's must also have the same name. An agent's or operator's name may change, since that is how a revoked one is replaced.

**Tests.** `AnotherClustersFilesAreNoRenewal` and `ARenewalKeepsTheRoleAndAServersName`, in `tests/unit/net/network_test.cpp`.

**Cost.** An agent or archive that is left running through a restore no longer joins the new cluster when it is given the new files. It must be restarted, as the runbook always said.
