# Making a client inside a callback crashed

**Found by** the tester of the clients and connectors, from the code.

**How it showed.** With two `AsyncClient`s on a loop, making a third in the first one's callback gave a segmentation fault.

**Cause.** The loop's list of pollers grew while the loop went through it. Destroying a client there made it skip a poller.

**Fix.** The loop goes through the list by index, and a removed poller's place stays, empty, until the next turn.

**Test.** `APollMayAddAndRemovePollers`, in `tests/unit/net/loop_test.cpp`.

**Cost.** None.
