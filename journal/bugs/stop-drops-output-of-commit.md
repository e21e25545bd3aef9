# After MUPIP STOP, a transaction committed and its earlier output was thrown away

**Found by** the tester of M at terminals.

**How it showed.** A transaction wrote an order to a socket, and marked it as sent. Its agent was paused for 6 s, in which it was stopped. The mark applied, and the peer got nothing.

**Cause.** Its run held the output back. An unknown outcome was rewound like a refusal, which dropped that output.

**Fix.** A run holds no output, since what rests on its guesses could be neither shown nor dropped. Only a transaction that awaits its calls does, and a stop lets that out at once.
A kill gives no such chance. So output for a device that the program opened leaves before the commit does: the transaction takes a turn, has its reads checked, flushes, and then commits.

**Tests.** `test_what_a_transaction_wrote_to_a_socket_has_left_before_its_commit_does` and `test_a_stop_in_a_commit_lets_out_what_was_held_for_the_principal_device`.

**Cost.** A `TSTART` with no list of variables that does output awaits its calls. With an opened device it takes another try and a check, and raises `TRESTNOT` if it meets a conflict in spite of its turn.

**Left.** What is held for the principal device is still lost to a kill during the commit. Letting that out first would make such errors ordinary for every program that prints.
