# The job, and the number that counts

**Problem.** "A fast database" could mean throughput, a lone request's time, or a person's wait. They lead to different designs, so
one had to be chosen before building.

**What I knew.** Larkfield has 6,000 terminals on 300 machines, at a peak of 80,000 requests/s. In traces of VA FileMan one action made
33 to 309 requests, each depending on the last. Lookups wrote nothing, adding a record wrote in 22% of its requests, and 30 to 63% of
all requests went to the data dictionary. On the test machines a round trip took about 2 ms.

| Candidate target | For | Against |
|---|---|---|
| Most requests/s | Easy to compare | ZooKeeper had been measured at 131,000, above the peak, and would still be slow to use |
| One request's latency | Easy to compare | Servers differ by 0.1 to 0.3 ms, and the network adds 2 to each |
| The p99 of a whole action at peak | It is what a clinician waits for | Needs a workload of our own, and drivers for the peers |

**Decision.** The job is the chart edit: lock and read, think, then write an order and unlock, beside views and queues. The number is the
p99 of a whole view, open or save. Next to it stand the longest stall in a failure (1 s after a crash, 2 s after a silent loss) and lost
sessions, of which there must be none. The design aims at ten times the peak.

**Was it right?** With 2 ms between machines, ZooKeeper, PostgreSQL and our own uncached `baseline` had a view's p99 of 671, 705 and 688 ms.
Three unrelated servers are within 5% of each other, because the time is round trips. With the cache it was 3.7 ms (bf7e0cd). Tuning
a server could have gained almost nothing.

The same reasoning says what can't be had: a serial save is 23 dependent commits, and took 151 to 155 ms in all four.
