# M needed DNS and an IPv4 address to reach a library in its own process

**How it showed.** With only IPv6, every reference raised `NETDBOPNERR`. With a silent name server, each new process stalled for 10 s.

**Cause.** The engine looks up the stand-in address with `AI_ADDRCONFIG`, and got a mapped IPv6 form. To learn whether the region's node is this machine, it also looks up the machine's own name.

**Fix.** The library answers all five look-ups. To fail the node's would have been shorter, but GT.M then still looks up `localhost`, and compares that with an address that it never set.

**What remains.** GDE looks the name up too, without the library, so a folder's first login can still stall.

**Test.** `test_the_way_to_larch_needs_no_name_and_no_address`.
