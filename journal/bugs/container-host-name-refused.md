# The port refused a directory that was made for it in a container

**Found by** the tester of [the fix for one path in two places](same-path-other-cluster.md), which brought it. The container shared the machine's network, and had a host name of its own. One unguarded folder's programs were refused another's directory for the same port.

**Cause.** The mark was made with the container's host name, and checked with the agent's.

**Fix.** The name also holds a variable with the mark that the shell was set up for. The port accepts a directory with that mark, [if the shell still points there](repointed-shell-kills-production.md).
To check with the host name from the process's hello would admit, through a tunnel, a directory for that machine's own port of the same number.

**Test.** `test_the_port_admits_another_folders_directory_from_the_shells_own_container`.

**Cost.** A shell in such a container that has only a hand-made `GTCM_0` is still refused those directories.
