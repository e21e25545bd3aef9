# Another folder's directory is refused if it names the same agent in another way

**Found by** the tester of [the fix for other clusters' directories](other-directory-same-cluster.md), which brought it.

**How it shows.** A process that was set up with `--agent` gets `%LARCH-E-INVALID` from a directory that was made with `--gnp` for the same agent, or with a link to its socket. Nothing is changed. Making both folders in one way avoids it.

**Cause.** The marks are hashes of the port or of the path as it was given, and of [the place where it was](same-path-other-cluster.md).
So a directory from before the socket's folder was last made is refused too.

**Why it stayed open in 0.7.0.** Each way to mend the marks risks more than a clear error. None was built.

| Way | Risk |
|---|---|
| Put the socket's mark into a `--gnp` directory too | A login while the agent is away doesn't know it, so the file would keep being replaced beside running programs. |
| Resolve links before hashing | Once a link is pointed at another cluster, the old cluster's processes would accept the directory in silence. |
| Have the process ask the directory's port for its socket | A reference could hang for 10 s, deaf to interrupts, and would still be refused during the agent's restart. Links would remain. |

**Fix.** [The directory names its cluster](../cluster-id.md), and not a way to it.
