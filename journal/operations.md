# Metrics, certificates and the install page

**Metrics without prometheus-cpp.** Debian has it only as a shared library, which would end copying one file to a
machine. Its registry of atomics would also have to be threaded through logic that is otherwise plain and
single-threaded. The text format is three lines a metric, so `src/metrics` writes it on the event loop, straight from
the logic's counters. `promtool check metrics` parses it, and objects only to the units in two names. The cost is that there are no
histograms: the commit wait is a mean, and percentiles come only from `larch bench`.

**Lost redundancy** is detected as the slowest voter's index standing still. A threshold on lag would miss a dead server
in a quiet cluster, and `up == 0` a server that runs but is cut off. With `promtool test rules` on made-up series, no
rule fired while all was well and all nine fired after their faults. That check isn't in CI, since Debian's package for
promtool starts a Prometheus server.

**One file holds a certificate and its key,** so a renewal can't be seen half done. Renewing keeps the authority's key,
so old and new certificates work together in any order, and a process rereads its files before a handshake. The
cluster's id is in the authority's subject, which is how a restored cluster shuts out the old one. [Revocation](retired-keys.md) came later.

**Trying the pages.** The commands of `docs/install.md` and `docs/runbook.md` were extracted and run against five minimal
Debian 12 chroots in network namespaces, one installed from the tarball and four from the .deb. Small scripts stood in for
`ssh`, `scp` and `systemctl`, so the units have passed `systemd-analyze verify` but have not run under systemd. The first
try failed twice: `larch status` ran before the election, which gave it `--wait`, and the page never set `LARCH_AGENT`.
The example also gained `listen`, since Debian points a machine's own name at 127.0.1.1. Then the stuck lock, the lost
disk, the replaced machine, the power cut with one disk lost, the renewal and both restores worked as written.
