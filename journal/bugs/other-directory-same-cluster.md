# A `KILL` through a test system's directory killed production's global

**Found by** the tester of the clients. In production's shell, `SET $ZGBLDIR="test/larch.gld" KILL ^PAT` acted on production, with no error.

**Cause.** Every `larch.gld` named the same file, and the agent comes from the environment. The library is told only that file's name as a region opens.

**Fix.** `gtm-env` puts hashes of its folder and of the agent into the name. A process refuses such a name unless one of them is its own. Either is enough, since a folder may be made again for another agent,
and a copy of a directory keeps its name. `/larch.dat` in a directory of one's own still means the process's own agent.

**Test.** `test_a_directory_that_was_made_for_another_agent_is_refused`, `test_a_shell_keeps_its_directory_when_that_is_made_again_for_another_agent`.

**What the first fix missed,** as the tester of these fixes found. `test_gtm_directories.py` shows each.
- The port didn't know the made names, and so refused the programs that it admits. It now takes those that have its own number or socket, and an `--unguarded` directory gets such a name too.
- GT.M crashed if its first reference was an extended one to a refused directory: its handler for a failed open clears two keys that don't exist yet. Now the region opens, and its requests are refused.
  Doing that on YottaDB too refused the process's own region, as its regions share a connection. It doesn't crash, so there the open still fails. Without the library, GT.M [still crashes](../no-gnp-port.md) on any such failed open, before it has changed anything.
- On YottaDB a call-out went through, since `$VIEW("GVFILE")` opens no region there. The library now checks the file's name itself.
- `^TMP` reached the process's own local file, which a variable names. The path now begins with an empty variable that is named after the folder. Where that is unset, the file can't be opened.

**What the second missed,** as the next tester found. The folder was known by its path, so a login in a container that has it elsewhere broke the other's shells. It is now known by its device, inode and time of birth,
which a copy doesn't share, as it would a file with an id. And a shell that had been set up for both folders still reached its own `^TMP`, so `gtm-env` now unsets the last folder's variable.

The device was at first left out, and the last tester got a silent `KILL` through a block copy of a volume. No test in CI can mount one, so `FolderId.ACopyOfAVolumeAndALaterFolderHaveTheirOwn` varies each part. [Not every file system has a time of birth](folder-without-time-of-birth.md).

It also brought two false refusals: [of an unguarded shell's own directory](unguarded-shell-loses-directory.md), and [of an agent that is named in another way](same-agent-other-way-refused.md), which is open.
[Directories that 0.6.0 made](old-directory-reaches-own-cluster.md) needed a fix of their own, as did [one path in two containers](same-path-other-cluster.md).

**Cost.** The port refuses another folder's directory that was made for a forwarded port of another number. An unguarded shell must run `gtm-env` again if [its folder's identity changes](renumbered-device-spoils-folder.md).
A directory in another folder for another agent of the same cluster is refused too, or for the same agent by its port in place of its socket, as nothing in it can name the cluster while the agent is away.
