# A warning that nobody heard, and a pause that no clock counted

## The warning

**Problem.** An exclusive grant erased the mark that its last holder had expired. If that grant crossed a cancel, the library gave it back, and the next holder was never warned.

| Option | Verdict |
|---|---|
| Keep the mark until a holder writes | A holder that inspects the chart and finds it whole could never clear it. |
| A kind of unlock that marks its names again | Every binding and gateway would have to choose it, and a given-up lock on `^PAT` would mark every chart. |
| **The grant takes the marks over only at the session's next lock call, and the library can say "pass it on" first** | Exact, and in one place for all clients. |

Nobody else can be granted those names meanwhile, so the delay is invisible. A caller who cancels, gets the grant anyway and uses it leaves the next holder one needless warning.

## The pause

**Problem.** A hypervisor can stop `CLOCK_BOOTTIME`. With that mocked, a resumed client believed in its lock and read a replaced value.

One clock that is the later of boot and wall time would have been simplest, and is unsafe. A server also *waits out* leases, and a wall clock that is merely set forward would cut
that short. Each process would also have its own offset, while the lease table is shared. So the boot clock stays, and a watch reports what the wall clock has gained on it. Only those
who rely on a lease act on that: sessions subtract it, caches are distrusted for a second, and a leader counts only promises from after it.

The watch costs one more vDSO call for each cached read. The TSC is of no use, since a hypervisor offsets it along with the boot clock, and `/dev/ptp0` and the RTC need a system call.
