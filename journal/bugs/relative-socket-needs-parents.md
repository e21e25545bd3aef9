# A relative socket path needed a way through its folder's parents

**Found by** the tester of the fixes to a session's order.

**How it showed.** A program that had dropped its privileges got `Permission denied` for `./agent-1.sock`.

**Cause.** The path was made absolute, so that a later `chdir` couldn't change its meaning.

**Fix.** If the process can't reach its folder from the root, or is root and couldn't as another user, it dials through a descriptor of the
folder, as it does for long paths.

**Test.** `test_a_relative_socket_needs_no_way_through_its_folders_parents`, in `tests/process/clients/test_order.py`.

**Cost.** In those cases it needs `/proc`, and errors name the socket as `/proc/self/fd/N/...`.
