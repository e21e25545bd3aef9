# A program that loaded the library on a worker kept its locks after it ended

**Found by** the checker of the record. 0.8.0 has it too.

**How it showed.** `main` ended by `pthread_exit`. A worker loaded the library, locked and returned. The lock stuck.

**Cause.** The threads were counted only after a watch on the main thread had seen it end, and no code of the library ever ran there.

**Fix.** With no such watch they are always counted.

**Tests.** `test_or_if_its_main_thread_never_met_the_library`.

**The fix's own bug,** found by its tester: that look at `/proc` was made for each session at each ping. With 4,000 threads and sessions the program stalled. One look now serves for 100 ms, which `test_such_a_program_is_not_looked_at_anew_for_each_of_its_sessions` counts.
