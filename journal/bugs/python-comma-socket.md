# Python couldn't reach a socket with a comma in its path

**Found by** the tester of the native clients.

**How it showed.** `connect` raised `Unavailable` for a socket that the command line reached.

**Cause.** Its check that a socket exists split the list at every comma.

**Fix.** It also tries the neighbouring parts together.

**Test.** `test_a_relative_socket_stays_that_of_its_folder`, in `tests/process/clients/test_order.py`, whose socket is
`a,b`.

**Cost.** None.
