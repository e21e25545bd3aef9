# A server that is put back to a snapshot of its memory

**Found by** the developers, who left it open in [doubtful disks](doubtful-disks.md#a-clone-and-a-snapshot-of-memory).

**How it shows.** Servers 1 and 2 acknowledge a write that server 3 lacks. Server 2 is put back to before it, with its memory and witness, and server 1 fails or is cut off. Servers 2 and 3 elect a leader without the write.
The guard misses this if the snapshot is under 10 s old, or if every clock goes back with it.

**Why no promise is broken.** The write was on two machines' disks, and survives the crash of either. Here an operator erases one copy, and the other machine is lost too, before the first has caught up.

**No whole fix is possible with three servers.** Take a second run, in which server 1 crashes at the instant of the snapshot, and the write is never made. If the clocks went back too, servers 2 and 3 hold the same in both runs.
In the second they must elect a leader, or one crash would stop the cluster. So they do in the first. Putting each write on all three would prevent it, and would also stop writes at one crash.

**What could narrow it.** A threshold under 10 s would catch younger snapshots. But each pause or step of the clock beyond it counts as a reboot, and [that can stop a cluster](bug-k34-every-server-must-return.md) with one server down.
No threshold catches all. A hypervisor's generation id would, where there is one and the server can read it. We have no hypervisor to try that on.

**Tests.** `test_a_server_whose_machine_stood_still_must_be_vouched_for_again` shows the guard. `test_a_server_stops_if_the_leader_lacks_what_it_saw_committed` shows the loss, and that the returning server then stops and says so.
