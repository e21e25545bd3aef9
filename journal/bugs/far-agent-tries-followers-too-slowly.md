# With nine servers, a far agent tried the followers too slowly

**Found by** the tester of the fixes to links and slow disks.

**How it showed.** Twenty agents, 495 ms from nine servers, lost their way to all but one follower. Those that tried it last attached after 11 s, and one to three holders lost their locks, in three runs of three.
Five servers took 7 s, and seven 9.6 s. With nine, 0.6.0 took 6.9 s.

**Cause.** `Uplink::silence_deadline` allows for round trips, so that a far link isn't taken for dead. At that distance the leader gets 2.8 s and each `Attach` 1.3 s, where both had 0.8 s. The followers were tried one at a time.

**Fix.** When an `Attach` goes unanswered, the agent sends `Alive` to every server, and each echoes it. Followers that owe an echo come last. So at most two dead followers are tried, however many there are.
Shorter waits would again drop far links that are sound. A probe at the first silence would save one try, but every agent would send it just when a hung leader's followers need their links for the election.

**Wrong first try.** It probed before it chose, so the one follower that had answered always owed an echo again.

**Test.** `CutLinks.AFarAgentFindsTheOneServerOfNineThatItStillReaches`.

**Cost.** A small message to each server and back, after each unanswered `Attach`.
