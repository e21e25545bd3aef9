# A full queue of large writes shut out tiny blocks

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** 160 sessions each stored 1 MB values, with 50 Mbit/s between servers. A bystander's block of one get and one set, its `set_piece` and its merge took 5 to 16 s, while its plain sets took 0.5 s.

**Cause.** A request that needs a scout waits in `LargeWrites`, which had one room of 64 MiB for all sizes. The refused large writers took each free megabyte.

**Fix.** Requests of up to 8 KiB have 64 MiB of their own. Those behind another of their session may fill only half, since pipelines that are stuck behind large writes would otherwise shut out the same bystander. All four calls now take at most 0.5 s.

**Tests.** The three of `FullQueue`, which failed before.

**Cost.** The leader may hold 128 MiB there, not 64. Pipelines of small requests alone are refused from 32 MiB on.

**Rejected.** One count, with a higher limit for small requests. A flood of them could keep it above the large ones' limit for ever.
