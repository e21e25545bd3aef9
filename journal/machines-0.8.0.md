# Release 0.8.0 on many machines

Runs, claims, tips and [stewards](stewards.md) were all built and measured on one 32-core machine, whose loopback never runs out of packets, and whose cores are full at 1.2 million requests/s.
These questions need more machines.

| Question | The smallest cluster that answers it |
|---|---|
| A. Do stewards start and stop on separate hosts, and can M be rewound on these kernels? | Three 4-core servers, two small standbys and five clients |
| B. At Larkfield's peak, with default options and one server down, is the p99 within 5 trips for a view or an open, and 10 for a save? What do a power cut, a dead agent, a rolling restart and a lost site cost? | Three 8-core servers, a standby, and 300 one-core machines with 20 M processes each |
| C. At [the target](job-and-target.md), do replicas lift the limit of packets? Does a busy dictionary slow everybody? Is the p99 back within 3 s of a leader's loss with 1,000 agents? Can one agent carry 1,000 M processes? Does `packet_budget` still pay? | Up to eleven 8-core servers, and forty 8-core machines that share the agents |
