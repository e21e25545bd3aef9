# The event loop: Asio, with turns and a short spin

**Problem.** A serial M program waits for every reply, and each reply crosses several threads. So what counts is the
cost of one hop at low load, and the batching at high load. All figures are from `bench/net`, on a busy 32-core VM.

**Asio or bare epoll.** `strace -c` shows five calls for a lone message on Asio: two `epoll_wait`, two `recv` and one
`send`. Bare epoll needs three. The extra two find nothing, and together take 0.49 µs in a C loop. A round trip took 88 µs
when the threads slept, and 11 µs when they spun. So waking is what costs, and I didn't build the bare loop. The spare
`recv` is made after the turn's write, so no reply waits for it. Asio also gives the GNP, OMI and metrics listeners
their sockets on the same thread.

**Spinning.** At first up to 50 µs after traffic, with a yield in each round, and never on fewer than four cores. Over TLS the
median round trip fell from 94 to 23 µs. Idle servers used 1.0 to 1.4% of a core with it on. In one run the sleeping Unix
case took 14 µs, not 88; I guess that both threads were on one core, but didn't check. A durable write needed
more than this; see [spinning](spinning.md).

**TLS on memory buffers, not `asio::ssl`.** That stream writes one 16 KiB record at a time, and does a handshake's work as soon as
bytes arrive. With memory buffers a turn is one write, and handshakes can be rationed. I didn't measure `asio::ssl`.

**A storm of handshakes.** The ration, 0.5 ms a turn, was meant to keep a bystander's wait to a few ms while 1,000 agents
connect. At first it didn't:

| Version | All handshakes | Bystander's p99 | Longest |
|---|---|---|---|
| Rationed | 3.6 to 3.7 s | 4.7 to 9.5 ms | 44 to 68 ms |
| Descriptor table grown at the start | 3.7 s | 10.6 ms | 20 ms |
| Key exchange named as X25519 (a7f10c0) | 0.9 s | 0.4 to 0.8 ms | 7 to 8 ms |

The kernel waits for a grace period whenever a threaded process's descriptor table doubles; that explains the longest
waits, though one run on a busy machine doesn't prove it. I blamed the rest on OpenSSL 3's certificate parsing, and was
wrong. `perf` showed 43% in generic big-number code: the machine's OpenSSL settings preferred P-384. Larch now names its groups.
