# A server hung at its start when the machine had no threads left

In [a soak](../soak.md), a restarted server stayed at 111 of its 207 threads, never listened, and logged no error. Other work had just used up the machine's 32,768 process ids.

When a thread failed to start, `Workers`' constructor threw, so its destructor never told the others to stop, and they were joined for ever. It now starts only one, and a pool that can't start more [on demand](../soak.md#threads-and-freed-memory) works with those that it has.
