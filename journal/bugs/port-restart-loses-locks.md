# After an agent's restart, a program on the port wrote on without its locks

**Found by** the developers, who listed it as a limit of the port.

**How it showed.** A program trapped `LCKSCANCELLED`, and overwrote a node under a rival's lock.

**Cause.** The agent let a process back in if all its locks were in the region that it reopened, trusting the program to heed GT.M's one error.

**Fix.** Every process with a note from the last start is refused, so notes no longer name regions.

**Test.** `test_an_agent_restart_refuses_a_holder_and_frees_no_lock_early`. It replaces a test that expected the holder to carry on.

**Cost.** Such a program must halt.
