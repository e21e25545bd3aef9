# An exit waited for ever

**Symptom.** A program never exited if one client's callback stayed, while a worker went on using another client's.

**Cause.** The exit extends its patience while callbacks finish, and it counted those given after the exit began, of which there may be no end.

**Fix.** Only the early ones count.

**Test.** `worker`, in `tests/process/clients/exit_check.cpp`.
