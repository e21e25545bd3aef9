# A server that is put back to a snapshot of its memory

**Found by** the developers, who left it open in [doubtful disks](../doubtful-disks.md#a-clone-and-a-snapshot-of-memory).

**How it shows.** Servers 1 and 2 acknowledge a write that server 3 lacks. Server 2 is put back to before it, with its memory and witness, and server 1 fails or is cut off. Servers 2 and 3 elect a leader without the write.
The guard misses this if the snapshot is under 10 s old, or if every clock goes back with it.

**Why no promise is broken.** The write was on two machines' disks, and survives the crash of either. Here an operator erases one copy, and the other machine is lost too, before the first has caught up.

**No whole fix is possible with three servers.** Take a second run, in which server 1 crashes at the instant of the snapshot, and the write is never made. If the clocks went back too, servers 2 and 3 hold the same in both runs.
In the second they must elect a leader, or one crash would stop the cluster. So they do in the first. Putting each write on all three would prevent it, and would also stop writes at one crash.

**A leader is worse, and that was a bug.** The checker of this argument saw that it covered only a follower. A leader that is put back goes on in its term, and makes a second entry with an index that it had used.
Raft takes the two for one. So with no second failure, and even after the others had elected a new leader, it kept its own entry in place of an acknowledged write, and said nothing.
Now each `Append` has a checksum of the entry before it, and a follower whose own differs stops with code 65. After an election that is the server that was put back, and nothing is lost.
If it is back within the election timeout, its followers stop instead, with their logs whole. The cost is one XXH3 of each entry on each server, and 8 bytes of memory.
`SnapshotOfMemory.*` shows both on the shipped Raft. We can't put a real process back here.

What is left has the same proof. Let server 1 lead, commit with server 2, be put back, and reach server 3 first. Servers 1 and 3 hold the same as if server 2 had crashed at the snapshot, so they must go on, and use the index again.
Server 2 need only be slow. It usually stops when it next hears the leader, but the loss can go unseen.
A follower that needs a snapshot never compares checksums. And a checksum covers one payload alone, so twins with empty payloads match. The tester of the fixes to forcing and keys read both in the code, and neither has been run.

**What could narrow it.** A threshold under 10 s would catch younger snapshots. But each pause or step of the clock beyond it counts as a reboot, and [that can stop a cluster](k34-every-server-must-return.md) with one server down.
No threshold catches all. A hypervisor's generation id would, where there is one and the server can read it. We have no hypervisor to try that on.

**Tests.** `test_a_server_whose_machine_stood_still_must_be_vouched_for_again` shows the guard. `test_a_server_stops_if_the_leader_lacks_what_it_saw_committed` shows the loss, and that the returning server then stops and says so.
