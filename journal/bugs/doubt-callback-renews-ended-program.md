# A slow `on_state` kept an ended program's lock for ever

**Found by** the checker of the record. 0.8.0 has it too.

**How it showed.** A C++ program's last thread ended with a lock, and its `on_state` took 0.6 s over `in_doubt`. The lease was renewed every 10 s.

**Cause.** A running callback counted as the program's life, and that one ran just as the last ping was due.

**Fix.** Once the program has been seen to have ended, a running report of a state doesn't count. A thread or a callback that it starts still does.

**Tests.** `test_even_if_it_is_slow_to_hear_that_its_lease_is_in_doubt`.

**Cost.** None.
