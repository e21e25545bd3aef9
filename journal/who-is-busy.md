# Who is busy

**Problem.** A runaway M job looked like an idle one. Some 97% of the clinic's reads never leave their process, so no server or agent can count them.

**Design.** Each session counts, and reports with its pings. An agent ranks those, and every two seconds sends its 32 busiest sessions and globals to whichever server it reaches. The tool asks every
server and adds up, so the leader does nothing for each request. A read costs a load, a store and a comparison, and one in 64 is charged to its global.

**Cost.** The clinic's peak varies by far more than the 2% that was allowed ([clinic-peak.md](clinic-peak.md)), so we profiled instead: `perf record -e cpu-clock` on three servers, one agent and
`larch bench clinic` with 6,000 sessions, on a crowded 32-core machine. The table counts samples in the functions for counting and for rights. It misses what is inlined, and their calls to the allocator.

| Requests/s served, of 80,000 offered | The client | Servers and agent | All |
|---|---|---|---|
| 80,400, with the first sampler | 538 of 21,550 | 124 of 122,468 | 0.5% |
| 65,400, with the last, beside other tests | 458 of 17,064 | 137 of 60,583 | 0.8% |

**What failed.** The first sampler gave every session the same uneven gaps. That is fair to one long loop, but over 6,000 young sessions the globals summed to 62% of the reads. With geometric gaps and a seed
for each session they sum to 100.5%. Loaders that had ended also held every place for writers while their counts decayed, so a silent session is now dropped at once.

**The routine.** `$ZPOSITION` makes a string, and so may collect garbage in the middle of a reference. The library reads the name from the routine's header instead, through the kernel, so that a wrong guess at the layout gives no name rather than a crash.
