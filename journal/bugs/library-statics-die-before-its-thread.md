# The client's thread uses the library's own statics after an exit has destroyed them

**Found by** CI's sanitizers, in two runs of `test_no_callback_runs_while_statics_are_destroyed`, which had always passed.

**How it showed.** UBSan reported a call on a destroyed `error_category`. The client's thread had read its socket in the last moment of the exit.

**Cause.** That thread outlives every static, so that destructors may make calls. But Asio keeps its four error categories in statics with destructors, and every read compares them. A search of the shared libraries for calls of `__cxa_atexit` found two more in the client's code: the roots of job locks, and the node of a move's position.

**Fix.** None of the six is destroyed now. Asio has no option for that, so it is compiled apart, in `net/asio.cpp`, which replaces the four functions.

**Test.** `test_the_oldest_statics_destructor_may_still_use_the_library` makes calls after all the library's statics have gone. Under the sanitizers it always failed without the fix.

**Wrong guess.** I expected a plain build to abort in a pure virtual call when a connection was refused that late. It doesn't, as Debian's compiler leaves a destroyed category as it was.

**The fix's own bug,** found by its tester. A C++ project that adds the repository got that Asio too. Its own TLS code no longer linked, and `error == asio::error::eof` was false for an error from its own header-only library. A private namespace for our Asio would break `Loop::context`, which shares one loop. So such a project keeps Asio as it comes, and `test_a_project_that_adds_the_repository_gets_only_the_clients` checks that. Its categories are still destroyed, which only a sanitizer was seen to notice. The shipped libraries export nothing of Asio.

**Not done.** Stopping the thread before the statics go would hang a host's older exit handler that still makes calls, as GT.M's may.
