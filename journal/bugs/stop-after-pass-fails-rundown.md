# After WRITE /PASS, a stop in a lock wait failed the engine's rundown

**Found by** the tester of M at terminals.

**How it showed.** The process printed `NETLCKFAIL` and `LKRUNDOWN`, and exited with 74 in place of 241.

**Cause.** Any `sendmsg` was taken for a connection to a real GT.CM server. With one, handlers could run in the middle of a request to the library.

**Fix.** Local sockets don't count. Beside a real server too, handlers are postponed until the engine has finished sending to the library.

**Tests.** `test_a_stop_in_a_wait_is_clean_after_a_socket_was_passed`.

**Cost.** A system call for each message to a real server.
