# A burst of small writes on a thin link expired live sessions

**Found by** the tester of the replicated core.

**How it showed.** At 1 Mbit/s, 250 sessions each set 8,000 bytes. After 9.5 s a rival got an idle holder's lock.

**Cause.** Only frames of over 8 KiB waited in the multiplexer. Smaller ones went straight to TCP, megabytes of them, and a `Ping` went in behind.

**Fix.** Small frames have an `Allowance`: 64 KiB on the way, plus what was acknowledged in the last half second. The rest wait in their lanes. `Ping` joins `Pong`
in the renewals' lane, which no allowance holds and whose pieces go first. The common lane, with the heartbeats, gets every other turn.

**Not used.** A second `PieceWindow`. By its rules, small frames that trickle and are acknowledged promptly would widen it to a mebibyte, which is 8 s of such a link.

**What it turned up.** The marks shifted the simulator's timing, and a story with room for one input then never opened a session: pings that waited for the tick always held that room.
An input that takes the last of the room is now proposed at once.

**Tests.** `CrowdedLinks.RenewalsPassABurstOfSmallWrites`, `MultiplexerTest.RenewalsPassACrowdOfSmallMessagesEvenAfterALongTrickle`, and for a fast link
`SmallMessagesFillALinkThatIsLongAndFast`.

**Cost.** Two new kinds of header on the wire, and 8 bytes each way for every 16 KiB. After half a second of quiet, a burst of over 48 to 64 KiB
waits a round trip, and the allowance doubles with each. Not measured.
