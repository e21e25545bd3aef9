# With nine servers, a far agent tries the followers too slowly (open)

**Found by** the tester of the fixes to links and slow disks.

**How it showed.** Twenty agents, 495 ms from nine servers, lost their way to all but one follower. Those that tried it last attached after 11 s, and one to three holders lost their locks, in three runs of three.
Five servers took 7 s, and seven 9.6 s. With nine, 0.6.0 took 6.9 s.

**Cause.** `Uplink::silence_deadline` allows for round trips, so that a far link isn't taken for dead. At that distance the leader gets 2.8 s and each `Attach` 1.3 s, where both had 0.8 s. The followers are tried one at a time.

**Not fixed.** `CutLinks.AFarAgentFindsTheOneServerOfNineThatItStillReaches` is a strict expected failure. No fix was tried. Shorter waits would again drop far links that are sound. The likely fix is to probe all servers at once after a silence, and attach to one that answers.
